package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// runFunc is the body of a command that works on a mesh through a T.
type runFunc[T any] func(ctx context.Context, mesh T, arguments []string) error

func addTimeoutFlag(command *cobra.Command) *meshclient.Options {
	options := &meshclient.Options{Timeout: meshclient.DefaultTimeout, ReportProgress: printProgress}
	command.Flags().Var((*positiveDuration)(&options.Timeout), "timeout", "time limit for each request to the mesh, with its retries")
	return options
}

const (
	withoutQuorumFlag = "without-quorum"
	adoptFlag         = "adopt"
)

// addAdoptFlag is for a command that can save another copy's address book in the admin directory.
func addAdoptFlag(command *cobra.Command) {
	command.Flags().StringSlice(adoptFlag, nil, "`nodes` that you added, replaced or retired with another copy of the admin directory")
}

// addQuorumFlag is for a command that changes the address book.
func addQuorumFlag(command *cobra.Command) {
	addAdoptFlag(command)
	command.Flags().Bool(withoutQuorumFlag, false, "proceed although no majority of group 0 answers; use only the newest copy of the admin directory")
}

// bindAdmin makes command call run with the keys in the admin directory, which it locks from before it reads them.
func (g *globalOptions) bindAdmin(command *cobra.Command, run runFunc[*membership.Manager]) *cobra.Command {
	return g.bindAdminWith(admin.Open, command, run)
}

func (g *globalOptions) bindAdminWith(open func(meshDirectory string) (*admin.Admin, error), command *cobra.Command, run runFunc[*membership.Manager]) *cobra.Command {
	var unlock func()
	runWithFlags := func(ctx context.Context, session *admin.Admin, arguments []string) (err error) {
		mesh := membership.New(session)
		mesh.WithoutQuorum, _ = command.Flags().GetBool(withoutQuorumFlag) // Some commands lack both flags.
		adopted, _ := command.Flags().GetStringSlice(adoptFlag)
		if mesh.AdoptedNodes, err = parseEach(adopted, topology.ParseNodeID); err != nil {
			return fmt.Errorf("--%s: %w", adoptFlag, err)
		}
		return run(ctx, mesh, arguments)
	}
	bindOpened(command, runWithFlags, func(ctx context.Context, options meshclient.Options) (_ *admin.Admin, err error) {
		if unlock, err = meshdirectory.LockAdminDirectory(ctx, g.directory, options.Timeout); err != nil {
			return nil, err
		}
		return open(g.directory)
	})
	// After an error, the exit of the process releases the lock.
	command.PostRun = func(*cobra.Command, []string) { unlock() }
	return command
}

// bindRegistryAdmin is bindAdmin without the lock, for a command that changes at most the registry.
// The registry log orders such commands, and a long one must not delay a repair.
func (g *globalOptions) bindRegistryAdmin(command *cobra.Command, run runFunc[*admin.Admin]) *cobra.Command {
	return bindOpened(command, run, func(context.Context, meshclient.Options) (*admin.Admin, error) { return admin.Open(g.directory) })
}

// bindReader is bindAdmin for a command that signs nothing, and so also works
// with only the client directory of an auditor or an administrator.
func (g *globalOptions) bindReader(command *cobra.Command, run runFunc[*admin.Admin]) *cobra.Command {
	return bindOpened(command, run, func(ctx context.Context, options meshclient.Options) (*admin.Admin, error) {
		return admin.OpenReader(ctx, g.directory, options)
	})
}

func bindOpened(command *cobra.Command, run runFunc[*admin.Admin], open func(context.Context, meshclient.Options) (*admin.Admin, error)) *cobra.Command {
	options := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		mesh, err := open(command.Context(), *options)
		if err != nil {
			return err
		}
		defer mesh.Close()
		mesh.Options = *options
		return run(command.Context(), mesh, arguments)
	}
	return command
}

// bindObserver is bindAdmin for a command that also works with only a client directory.
func (g *globalOptions) bindObserver(command *cobra.Command, run runFunc[*meshclient.Observer]) *cobra.Command {
	return g.bindObserverWith(admin.OpenObserver, command, run)
}

type openObserverFunc func(context.Context, string, meshclient.Options) (*meshclient.Observer, error)

func (g *globalOptions) bindObserverWith(open openObserverFunc, command *cobra.Command, run runFunc[*meshclient.Observer]) *cobra.Command {
	return g.bindJournaledObserver(open, command, func(ctx context.Context, mesh *meshclient.Observer, _ *journalFollower, arguments []string) error {
		return run(ctx, mesh, arguments)
	})
}

// bindEvidenceReader saves every proof in the journal, and passes them to run.
func (g *globalOptions) bindEvidenceReader(command *cobra.Command, run func(context.Context, *meshclient.Observer, *qcmeshv1.ListEvidenceResponse) error) *cobra.Command {
	return g.bindJournaledObserver(admin.OpenObserver, command, func(ctx context.Context, mesh *meshclient.Observer, journal *journalFollower, _ []string) error {
		list, err := mesh.FetchEvidence(ctx)
		if err != nil {
			return err
		}
		if len(list.Evidence) > 0 {
			journal.requestCompletion()
		}
		saveProofs(g.directory, list.Evidence)
		return run(ctx, mesh, list)
	})
}

func (g *globalOptions) bindJournaledObserver(open openObserverFunc, command *cobra.Command, run func(context.Context, *meshclient.Observer, *journalFollower, []string) error) *cobra.Command {
	options := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		mesh, err := open(command.Context(), g.directory, *options)
		if err != nil {
			return err
		}
		defer mesh.Close()
		journal := startJournalFollower(command.Context(), g.directory, *options)
		defer journal.close()
		return run(command.Context(), mesh, journal, arguments)
	}
	return command
}

// newParentCommand groups subcommands. Unlike cobra's default, it fails on a
// misspelled one, so that a script does not take the help text for success.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return fmt.Errorf("%s needs a subcommand\n\n%s", name, command.UsageString())
	}}
	command.AddCommand(subcommands...)
	return command
}
