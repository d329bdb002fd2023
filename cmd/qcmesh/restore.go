package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
)

const (
	assumeUnusedFlag = "assume-unused-epochs"
	// maxSummaryLines bounds the sealed epochs, and the warnings, that a restore prints.
	maxSummaryLines = 10
)

func newRestoreCommand(global *globalOptions) *cobra.Command {
	var (
		options                                                          restore.Options
		groupTexts, replacedTexts, stoppedTexts, logTexts, evidencePaths []string
	)
	command := &cobra.Command{
		Use:   "restore",
		Short: "Reactivate groups whose disks were restored from a backup or lost",
		Long: "Reactivate the groups that wait for a restore, and those named by --group or --all.\n" +
			"This permanently seals every committee epoch that they served. Register new epochs afterwards.",
		Args: cobra.NoArgs,
	}
	addAdoptFlag(command)
	flags := command.Flags()
	flags.StringSliceVar(&groupTexts, "group", nil, "also restore these `groups`")
	flags.BoolVar(&options.AllGroups, "all", false, "restore every group, as required after a rollback of the whole mesh")
	flags.StringSliceVar(&replacedTexts, "replaced", nil, "`nodes` that are down and whose disks will never be used again")
	flags.StringSliceVar(&stoppedTexts, "confirm-stopped", nil, "state that the old machines of these replaced `nodes` are off")
	flags.StringSliceVar(&logTexts, "confirm-log", nil, "state that the untrusted disks and received-updates/ of these `nodes` have this mesh's registry log, and not a rehearsal's")
	flags.StringArrayVar(&evidencePaths, "evidence", nil, "import the proofs in this `file` from \"evidence export\"; may be repeated")
	flags.BoolVar(&options.DryRun, "dry-run", false, "check the preconditions, print the effect and change nothing in the mesh")
	isConfirmed := flags.BoolP("yes", "y", false, "do not ask for confirmation on a terminal")
	command.MarkFlagsMutuallyExclusive("group", "all")
	return global.bindAdmin(command, func(ctx context.Context, mesh *membership.Manager, _ []string) (err error) {
		options.Groups, err = parseEach(groupTexts, parseGroupID)
		if err != nil {
			return err
		}
		resolveNodeID := func(text string) (topology.NodeID, error) { return mesh.ResolveNodeID(ctx, text) }
		options.Replaced, err = parseEach(replacedTexts, resolveNodeID)
		if err != nil {
			return err
		}
		options.ConfirmedStopped, err = parseEach(stoppedTexts, resolveNodeID)
		if err != nil {
			return err
		}
		options.ConfirmedLogs, err = parseEach(logTexts, resolveNodeID)
		if err != nil {
			return err
		}
		options.Evidence, err = apiconvert.ReadEvidence(evidencePaths...)
		if err != nil {
			return err
		}
		options.Review = func(plan *restore.Result) error {
			printRestorePlan(os.Stderr, plan)
			if *isConfirmed {
				return nil
			}
			return confirmOnTerminal(ctx, "Restore these groups?", slices.Contains(evidencePaths, textfile.StandardInput))
		}
		options.Report = func(result *restore.Result) error {
			printFirstWarnings(result.Warnings)
			return global.printResult(result, func(w io.Writer) {
				fmt.Fprintf(w, "Restored groups %v and replayed %d updates. %d committees need a new epoch.\n",
					result.Groups, result.ReplayedUpdateCount, len(result.SealedEpochs))
				printSealedEpochs(w, result, "is sealed")
				printNextSteps(w, global.directory, result)
			})
		}
		plan, err := restore.New(mesh).Restore(ctx, options)
		if err != nil || !options.DryRun {
			return err
		}
		printFirstWarnings(plan.Warnings)
		return global.printResult(plan, func(w io.Writer) {
			printRestorePlan(w, plan)
			printSealedEpochs(w, plan, "would be sealed")
			if max(len(plan.SealedEpochs), len(plan.Warnings)) > maxSummaryLines {
				fmt.Fprintln(w, "--json lists every epoch and warning.")
			}
		})
	})
}

func printRestorePlan(w io.Writer, plan *restore.Result) {
	fmt.Fprintf(w, "A restore would seal the committee epochs of groups %v.\n", plan.Groups)
	fmt.Fprintln(w, "No other copy of their nodes may start again: it would not know the seals.")
	if plan.MayLackEpochs {
		fmt.Fprintln(w, "It knows only the quarantines and revocations of the nodes and of admin/. Run `qcmesh backup import DIR` first, if you have not.")
	}
	if plan.ReplayedUpdateCount > 0 {
		fmt.Fprintf(w, "It would replay %d updates, with %d prunes.\n", plan.ReplayedUpdateCount, plan.ReplayedPruneCount)
	}
	if plan.ImportedProofCount > 0 {
		fmt.Fprintf(w, "It would quarantine %d signers.\n", plan.ImportedProofCount)
	}
	if len(plan.ActivatedGroups) > 0 {
		fmt.Fprintf(w, "It would activate groups %v.\n", plan.ActivatedGroups)
	}
	for _, lost := range plan.LostUpdates {
		fmt.Fprintf(w, "It would end with an error, because it cannot replay an update that may have been confirmed: %s\n", lost)
	}
	fmt.Fprintf(w, "It would permanently seal %d epochs, and %d committees would need a new epoch.\n", plan.SealedEpochCount, len(plan.SealedEpochs))
}

func printSealedEpochs(w io.Writer, result *restore.Result, predicate string) {
	for index, epoch := range result.SealedEpochs {
		if index == maxSummaryLines {
			fmt.Fprintf(w, "  and %d more\n", len(result.SealedEpochs)-index)
			break
		}
		fmt.Fprintf(w, "  %s\tepoch %d %s\n", epoch.Committee, epoch.Epoch, predicate)
	}
	switch {
	case result.UnusedEpoch != 0:
		fmt.Fprintf(w, "A rollback of whole machines may have erased later epochs. Register epoch %d next, which none of them had.\n", result.UnusedEpoch)
	case result.MayLackEpochs:
		fmt.Fprintln(w, "A rollback of whole machines may have erased later epochs. The restore would name an epoch number that none of them had.")
	}
}

func printFirstWarnings(warnings []string) {
	if len(warnings) > maxSummaryLines {
		warnings = append(warnings[:maxSummaryLines:maxSummaryLines], fmt.Sprintf("%d more warnings are omitted", len(warnings)-maxSummaryLines))
	}
	printWarnings(warnings)
}

func printNextSteps(w io.Writer, meshDirectory string, result *restore.Result) {
	for _, line := range describeOmittedCommittees(result.OmittedCommittees) {
		fmt.Fprintf(w, "%s.\n", line)
	}
	fmt.Fprintf(w, "%s lists every epoch and warning.\n", escapeControlCharacters(result.ResultFile))
	if result.MayLackEpochs {
		fmt.Fprintln(w, "If you have a backup and have not imported it, run `qcmesh backup import DIR` before you register an epoch.")
	}
	if result.SuccessorFile != "" {
		fmt.Fprintf(w, "Check the members of the %d successor epochs in this file, and register them:\n  %s\n",
			result.SuccessorCount, formatCommand(meshDirectory, "registry", "apply", result.SuccessorFile))
	}
}

// checkEpochsUnused rejects the new epochs that a rollback may have erased, unless isAssumed is set.
// Scripts pass --yes by habit, so that flag does not count.
func checkEpochsUnused(effects *registryfile.Effects, isAssumed bool) error {
	epochs := slices.DeleteFunc(slices.Clone(effects.Committees), func(change registryfile.WeightChange) bool { return !change.MayHaveBeenUsed })
	if len(epochs) == 0 {
		return nil
	}
	effect := fmt.Sprintf("%d new epochs, such as committee %q epoch %d, may have been in use before a rollback, and would then accept a second digest for a key",
		len(epochs), epochs[0].Committee, epochs[0].Epoch)
	if isAssumed {
		printWarnings([]string{effect})
		return nil
	}
	remedy := "use a new committee name"
	if unused := epochs[0].UnusedEpoch; unused != 0 {
		remedy = fmt.Sprintf("register epoch %d instead, as `qcmesh registry successors` does", unused)
	}
	return fmt.Errorf("%s, so nothing was applied; %s, or pass --%s if the signers' records show that they never signed for these epochs", effect, remedy, assumeUnusedFlag)
}
