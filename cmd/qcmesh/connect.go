package main

import (
	"context"
	"fmt"
	"sync"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
)

// runFunc is the body of a command that works on a mesh through a T.
type runFunc[T any] func(ctx context.Context, mesh T, arguments []string) error

func addTimeoutFlag(command *cobra.Command) *admin.Options {
	options := &admin.Options{Timeout: admin.DefaultTimeout, ReportProgress: printProgress}
	command.Flags().Var((*positiveDuration)(&options.Timeout), "timeout", "time limit for each request to the mesh, with its retries")
	return options
}

// bindAdmin makes command call run with the keys in the admin directory.
func (g *globalOptions) bindAdmin(command *cobra.Command, run runFunc[*admin.Admin]) *cobra.Command {
	return g.bindAdminWith(admin.Open, command, run)
}

func (g *globalOptions) bindAdminWith(open func(meshDirectory string) (*admin.Admin, error), command *cobra.Command, run runFunc[*admin.Admin]) *cobra.Command {
	return bindOpened(command, run, func(context.Context, admin.Options) (*admin.Admin, error) { return open(g.directory) })
}

// bindReader is bindAdmin for a command that signs nothing, and so also works
// with only the client directory of an auditor or an administrator.
func (g *globalOptions) bindReader(command *cobra.Command, run runFunc[*admin.Admin]) *cobra.Command {
	return bindOpened(command, run, func(ctx context.Context, options admin.Options) (*admin.Admin, error) {
		return admin.OpenReader(ctx, g.directory, options)
	})
}

func bindOpened(command *cobra.Command, run runFunc[*admin.Admin], open func(context.Context, admin.Options) (*admin.Admin, error)) *cobra.Command {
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
func (g *globalOptions) bindObserver(command *cobra.Command, run runFunc[*admin.Observer]) *cobra.Command {
	options := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		mesh, err := admin.OpenObserver(command.Context(), g.directory, *options)
		if err != nil {
			return err
		}
		defer mesh.Close()
		var background sync.WaitGroup
		defer background.Wait()
		background.Go(func() { completeJournal(command.Context(), g.directory) })
		return run(command.Context(), mesh, arguments)
	}
	return command
}

// completeJournal is best effort: a read must work without an admin directory,
// with a read-only one, and while the registry group is down.
func completeJournal(ctx context.Context, meshDirectory string) {
	if authority, err := admin.Open(meshDirectory); err == nil {
		defer authority.Close()
		_ = authority.CopyRecentUpdates(ctx)
	}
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
