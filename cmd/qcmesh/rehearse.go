package main

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/backup"
)

func newRehearseCommand(global *globalOptions) *cobra.Command {
	var options backup.RehearsalOptions
	command := &cobra.Command{
		Use:   "rehearse BACKUP --output DIR",
		Short: "Create a separate mesh on this machine with a backup's shape and registry",
		Long: "Create a mesh with the backup's groups, sites and registry, but with a new name, CA and keys, on loopback addresses.\n" +
			"It cannot reach the real mesh, and its receipts do not verify there. The command runs the nodes until they have the registry.",
		Args: cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&options.Directory, "output", "", "the new or empty mesh `directory` of the rehearsal")
	command.Flags().IntVar(&options.NodeCount, "nodes", 0, "number of verifiers, a multiple of the backup's group size (default the backup's)")
	requireFlags(command, "output")
	adminOptions := addTimeoutFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if options.Directory == "" {
			return errors.New("--output must not be empty")
		}
		options.Options = *adminOptions
		if options.Executable, err = os.Executable(); err != nil {
			return err
		}
		source, err := backup.Read(command.Context(), arguments[0], printProgress)
		if err != nil {
			return err
		}
		result, err := source.Rehearse(command.Context(), options)
		if err != nil {
			return err
		}
		return global.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Created the rehearsal %q: %d nodes in groups of %d, with %d epochs of %d committees. Start it with:\n  %s\n",
				result.Mesh, result.NodeCount, result.Replicas, result.EpochCount, result.CommitteeCount, formatCommand(result.Directory, "up"))
		})
	}
	return command
}
