package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/admin/restore"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

func newRestoreCommand(global *globalOptions) *cobra.Command {
	var (
		options                                                restore.Options
		groupTexts, replacedTexts, stoppedTexts, evidencePaths []string
		isConfirmed                                            bool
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
	flags.BoolVar(&options.DryRun, "dry-run", false, "check the preconditions, print the effect and change nothing in the mesh")
	flags.BoolVar(&isConfirmed, "yes", false, "do not ask for confirmation on a terminal")
	command.MarkFlagsMutuallyExclusive("group", "all")
	return global.bindAdmin(command, func(ctx context.Context, mesh *admin.Admin, _ []string) (err error) {
		options.Groups, err = parseEach(groupTexts, parseGroupID)
		if err != nil {
			return err
		}
		options.Replaced, err = parseEach(replacedTexts, mesh.Connection.ParseNodeID)
		if err != nil {
			return err
		}
		options.ConfirmedStopped, err = parseEach(stoppedTexts, mesh.Connection.ParseNodeID)
		if err != nil {
			return err
		}
		options.Evidence, err = apiconvert.ReadEvidence(evidencePaths...)
		if err != nil {
			return err
		}
		options.Review = func(plan *restore.Result) error {
			printRestorePlan(os.Stderr, plan)
			printWarnings(plan.Warnings)
			if isConfirmed {
				return nil
			}
			return confirmOnTerminal(ctx, "Restore these groups?", false)
		}
		result, err := mesh.Recovery.Restore(ctx, options)
		switch {
		case result == nil:
			return err
		case options.DryRun:
			printWarnings(result.Warnings)
			return global.printResult(result, func(w io.Writer) {
				printRestorePlan(w, result)
				printSealedEpochs(w, result, "would be sealed")
			})
		}
		return cmp.Or(global.printResult(result, func(w io.Writer) {
			fmt.Fprintf(w, "Restored groups %v and replayed %d updates. %d committees need a new epoch.\n",
				result.Groups, result.ReplayedUpdateCount, len(result.SealedEpochs))
			printSealedEpochs(w, result, "is sealed")
		}), err)
	})
}

func printRestorePlan(w io.Writer, plan *restore.Result) {
	fmt.Fprintf(w, "A restore would seal the committee epochs of groups %v.\n", plan.Groups)
	if plan.ReplayedUpdateCount > 0 {
		fmt.Fprintf(w, "It would replay %d updates with %d epochs, which return sealed, %d lineage declarations, %d seals, %d prunes and %d revocations.\n",
			plan.ReplayedUpdateCount, plan.LostEpochCount, plan.LineageCount, plan.SealCount, plan.PruneCount, plan.RevocationCount)
	}
	if plan.RevokedSignerCount > 0 {
		fmt.Fprintf(w, "It would revoke %d signers again.\n", plan.RevokedSignerCount)
	}
	if plan.QuarantinedSignerCount > 0 {
		fmt.Fprintf(w, "It would quarantine %d signers.\n", plan.QuarantinedSignerCount)
	}
	if len(plan.ActivatedGroups) > 0 {
		fmt.Fprintf(w, "It would activate groups %v.\n", plan.ActivatedGroups)
	}
	if len(plan.DrainedGroups) > 0 {
		fmt.Fprintf(w, "It would drain groups %v.\n", plan.DrainedGroups)
	}
	for _, lost := range plan.LostUpdates {
		fmt.Fprintf(w, "It would end with an error, because it cannot replay an update that may have been confirmed: %s\n", lost)
	}
	fmt.Fprintf(w, "It would permanently seal %d open epochs, and %d committees would need a new epoch.\n", plan.OpenEpochCount, len(plan.SealedEpochs))
}

func printSealedEpochs(w io.Writer, result *restore.Result, predicate string) {
	for _, epoch := range result.SealedEpochs {
		fmt.Fprintf(w, "  %s\tepoch %d %s\n", epoch.Committee, epoch.Epoch, predicate)
	}
}
