// Command qcmesh runs, operates and tests a mesh of quorum certificate verifiers.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/logging"
	"github.com/wilhaven/qcmesh/internal/node"
)

// Exit statuses. An error without one exits with exitError, so that a mistake or
// a failure is never read as an answer.
const (
	exitNegative   = 1 // a refusal, a violation, or "no" from a check
	exitError      = 2
	exitHold       = 3
	exitReconcile  = 4
	exitSuperseded = 78
)

const defaultDirectory = "./qcmesh-data"

// logFlushTimeout bounds the time for which a blocked standard error delays a node's exit.
const logFlushTimeout = 2 * time.Second

// statusError selects the exit status. If err is nil, nothing more is printed.
type statusError struct {
	status int
	err    error
}

func (e *statusError) Error() string { return fmt.Sprintf("exit status %d: %v", e.status, e.err) }

// globalOptions holds the flags that all commands share.
type globalOptions struct {
	directory string
	json      bool
}

func newRootCommand() *cobra.Command {
	global := &globalOptions{}
	root := &cobra.Command{
		Use:           "qcmesh",
		Short:         "A verifier mesh that catches equivocating and cloned signers before money moves",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	if info, ok := debug.ReadBuildInfo(); ok {
		root.Version = info.Main.Version
	}
	root.PersistentFlags().StringVar(&global.directory, "directory", defaultDirectory, "mesh directory")
	root.PersistentFlags().BoolVar(&global.json, "json", false, "print the result as JSON")
	root.AddCommand(
		newInitCommand(global),
		newNodeCommand(global),
		newGatewayCommand(global),
		newLoadCommand(global),
		newCheckCommand(global),
		newChaosCommand(global),
		newChaosNodeCommand(),
		newUpCommand(global),
		newDemoCommand(global),
		newRegistryCommand(global),
		newKeygenCommand(global),
		newSignCommand(global),
		newVerifyCommand(global),
		newExplainCommand(global),
		newReceiptCommand(global),
		newStatusCommand(global),
		newConsoleCommand(global),
		newRecordCommand(global),
		newCommitteeCommand(global),
		newSignerCommand(global),
		newLineageCommand(global),
		newEvidenceCommand(global),
		newAcceptancesCommand(global),
		newTopologyCommand(global),
		newIdentityCommand(global),
		newAuthorityCommand(global),
		newCACommand(global),
		newResumeCommand(global),
		newRestoreCommand(global),
		newBackupCommand(global),
		newRehearseCommand(global),
	)
	return root
}

// requireFlags makes command fail unless the named flags are given.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(err)
		}
	}
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// A later signal ends a command that is blocked, for example on standard input.
	context.AfterFunc(ctx, func() { time.AfterFunc(time.Second, stop) })
	root := newRootCommand()
	err := root.ExecuteContext(ctx)
	stop()
	status := reportError(root.ErrOrStderr(), err)
	if logWriter, isQueued := root.ErrOrStderr().(*logging.Writer); isQueued {
		logWriter.Flush(logFlushTimeout)
	}
	os.Exit(status)
}

// reportError prints the result of a command if it is an error, and returns the exit status.
func reportError(w io.Writer, err error) int {
	if err == nil {
		return 0
	}
	status := exitError
	if selected, ok := errors.AsType[*statusError](err); ok {
		status, err = selected.status, selected.err
	} else if errors.Is(err, node.ErrSuperseded) {
		status = exitSuperseded
	}
	if err != nil {
		fmt.Fprintln(w, "qcmesh:", err)
	}
	return status
}
