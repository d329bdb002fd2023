package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

func newRestoreCommand(global *globalOptions) *cobra.Command {
	var (
		options                                                admin.RestoreOptions
		groupTexts, replacedTexts, stoppedTexts, evidencePaths []string
	)
	command := &cobra.Command{
		Use:   "restore",
		Short: "Reactivate groups whose disks were restored from a backup or lost",
		Long: "Reactivate the groups that wait for a restore, and those named by --group or --all.\n" +
			"This permanently seals every committee epoch that they served. Register new epochs afterwards.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&groupTexts, "group", nil, "also restore these `groups`")
	flags.BoolVar(&options.AllGroups, "all", false, "restore every group, as required after a rollback of the whole mesh")
	flags.StringSliceVar(&replacedTexts, "replaced", nil, "`nodes` that are down and whose disks will never be used again")
	flags.StringSliceVar(&stoppedTexts, "confirm-stopped", nil, "state that the old machines of these replaced `nodes` are off")
	flags.StringArrayVar(&evidencePaths, "evidence", nil, "import the proofs in this `file` from \"evidence export\"; may be repeated")
	flags.BoolVar(&options.DryRun, "dry-run", false, "check the preconditions, print the groups and change nothing")
	command.MarkFlagsMutuallyExclusive("group", "all")
	return global.bindAdmin(command, func(ctx context.Context, mesh *admin.Admin, _ []string) (err error) {
		options.Groups, err = parseEach(groupTexts, parseGroupID)
		if err != nil {
			return err
		}
		options.Replaced, err = parseEach(replacedTexts, mesh.ParseNodeID)
		if err != nil {
			return err
		}
		options.ConfirmedStopped, err = parseEach(stoppedTexts, mesh.ParseNodeID)
		if err != nil {
			return err
		}
		options.Evidence, err = apiconvert.ReadEvidence(evidencePaths...)
		if err != nil {
			return err
		}
		result, err := mesh.Restore(ctx, options)
		if err != nil {
			return err
		}
		printWarnings(result.Warnings)
		return global.printResult(result, func(w io.Writer) {
			if options.DryRun {
				fmt.Fprintf(w, "A restore would seal the committee epochs of groups %v.\n", result.Groups)
				return
			}
			fmt.Fprintf(w, "Restored groups %v and replayed %d updates. %d committees need a new epoch.\n",
				result.Groups, result.ReplayedUpdateCount, len(result.SealedEpochs))
			for _, epoch := range result.SealedEpochs {
				fmt.Fprintf(w, "  %s\tepoch %d is sealed\n", epoch.Committee, epoch.Epoch)
			}
		})
	})
}
