package main

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/registryfile"
)

// largeRegistryFileBytes is the size from which validation takes noticeable time.
const largeRegistryFileBytes = 1 << 20

// applyResult counts the lines of the file, whether or not they are new.
type applyResult struct {
	DryRun         bool                  `json:"dryRun"`
	LineageCount   int                   `json:"lineageCount"`
	CommitteeCount int                   `json:"committeeCount"`
	RevokeCount    int                   `json:"revokeCount"`
	SealCount      int                   `json:"sealCount"`
	PruneCount     int                   `json:"pruneCount"`
	Warnings       []string              `json:"warnings"`
	Changes        *registryfile.Effects `json:"changes"`
}

func newApplyCommand(global *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Validate a registry file, sign its updates and wait until they are stored",
		Long: "Validate a registry file, sign its updates and wait until they are stored. The command prints the revoked signers and the\n" +
			"committee epochs that lose weight or records and, if there is one and it runs from a terminal, asks before it signs anything.\n" +
			"Without a terminal it needs --yes to leave a new or unsealed epoch below its threshold, or to prune all of such an epoch or of a committee's highest.",
		Args: cobra.ExactArgs(1),
	}
	isDryRun := command.Flags().Bool("dry-run", false, "print what would change, and change nothing")
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask before signers are revoked, or committees lose weight or records")
	isAssumedUnused := command.Flags().Bool(assumeUnusedFlag, false, "register epoch numbers that a rollback may have erased; one that was in use can accept a second digest")
	return global.bindRegistryAdmin(command, func(ctx context.Context, mesh *admin.Admin, arguments []string) error {
		path := arguments[0]
		file, err := readRegistryFile(path)
		if err != nil {
			return err
		}
		update := &file.Update
		result := applyResult{
			DryRun: *isDryRun, LineageCount: len(update.Lineage), CommitteeCount: len(update.Committees),
			RevokeCount: len(update.RevokedSigners), SealCount: len(update.Seals), PruneCount: len(update.Prunes),
		}
		var warnings []string
		if *isDryRun {
			result.Changes, warnings, err = mesh.PreviewUpdate(ctx, update)
			if err == nil {
				err = checkEpochsUnused(result.Changes, *isAssumedUnused)
			}
		} else {
			warnings, err = mesh.ApplyAfterReview(ctx, update, func(effects *registryfile.Effects) error {
				result.Changes = effects
				if err := checkEpochsUnused(effects, *isAssumedUnused); err != nil {
					return err
				}
				return reviewEffects(ctx, effects, *isConfirmed, path == textfile.StandardInput)
			})
		}
		if err != nil {
			return file.LocateError(err)
		}
		printWarnings(warnings)
		result.Warnings = append([]string{}, warnings...)
		return global.printResult(result, result.print)
	})
}

func readRegistryFile(path string) (*registryfile.File, error) {
	content, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	if len(content) >= largeRegistryFileBytes {
		printProgress("Validating %s.", path)
	}
	return registryfile.Parse(path, bytes.NewReader(content))
}

// reviewEffects prints the permanent losses among effects, and returns nil if the file may be applied.
func reviewEffects(ctx context.Context, effects *registryfile.Effects, isConfirmed, isInputConsumed bool) error {
	losses := effects.ListLosses()
	printRevocations(os.Stderr, "The file revokes", effects.Revocations)
	printLosses(losses)
	printRanges(os.Stderr, "The file seals", effects.Seals)
	printRanges(os.Stderr, "The file prunes", effects.Prunes)
	printOutages(os.Stderr, effects.Outages)
	switch {
	case isConfirmed || len(losses)+len(effects.Revocations)+len(effects.Prunes)+len(effects.Outages) == 0:
		return nil
	case len(effects.Outages) > 0:
		return requireConfirmation(ctx, fmt.Sprintf("the file permanently stops %d committee epochs", len(effects.Outages)), isInputConsumed)
	}
	return confirmOnTerminal(ctx, "A parent, a revocation or a prune can never be undone. Apply the file?", isInputConsumed)
}

func printLosses(losses []registryfile.WeightChange) {
	for _, loss := range losses {
		before := fmt.Sprintf("is new with %d members", loss.MemberCount)
		if loss.WeightBefore != nil {
			before = fmt.Sprintf("has attainable weight %d", *loss.WeightBefore)
		}
		fmt.Fprintf(os.Stderr, "Committee %q epoch %d loses weight: it %s, and will have weight %d against threshold %d, because %s.\n",
			loss.Committee, loss.Epoch, before, loss.WeightAfter, loss.Threshold, loss.DescribeCauses())
	}
}

func (r applyResult) print(w io.Writer) {
	if !r.DryRun {
		revokeLines := ""
		if r.RevokeCount > 0 {
			revokeLines = fmt.Sprintf(" %d revoke,", r.RevokeCount)
		}
		fmt.Fprintf(w, "Stored: %d lineage, %d committee,%s %d seal and %d prune lines.\n", r.LineageCount, r.CommitteeCount, revokeLines, r.SealCount, r.PruneCount)
		return
	}
	changes := r.Changes
	if len(changes.Committees) > 0 {
		fmt.Fprintln(w, "COMMITTEE\tEPOCH\tMEMBERS\tWEIGHT BEFORE\tWEIGHT AFTER\tTHRESHOLD\tSHARED LINEAGE")
	}
	for _, change := range changes.Committees {
		before := "new"
		if change.WeightBefore != nil {
			before = strconv.Itoa(*change.WeightBefore)
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%d\t%d\t%s\n", change.Committee, change.Epoch, change.MemberCount, before, change.WeightAfter, change.Threshold, change.Cause)
	}
	printRevocations(w, "Would revoke", changes.Revocations)
	printRanges(w, "Would seal", changes.Seals)
	printRanges(w, "Would prune", changes.Prunes)
	printOutages(w, changes.Outages)
	fmt.Fprintf(w, "Would add or extend %d lineage IDs; %d committee epochs would lose weight. Nothing was applied.\n", changes.NewLineageCount, len(changes.ListLosses()))
}

func printRevocations(w io.Writer, prefix string, revocations []registryfile.Revocation) {
	for _, revocation := range revocations {
		signers := fmt.Sprintf("%d signers (%s)", len(revocation.Signers), cmp.Or(formatNames(revocation.Signers), "none"))
		switch {
		case revocation.IsEarlier:
			fmt.Fprintf(w, "%s %s, which it declares as descendants of the revoked %q.\n", prefix, signers, revocation.ID)
		case slices.Equal(revocation.Signers, []string{revocation.ID}):
			fmt.Fprintf(w, "%s the signer %q.\n", prefix, revocation.ID)
		default:
			fmt.Fprintf(w, "%s %q and all its present and future descendants, which stops %s.\n", prefix, revocation.ID, signers)
		}
	}
}

func printRanges(w io.Writer, prefix string, ranges []registryfile.RoundRange) {
	for _, rounds := range ranges {
		extent := "entirely"
		if rounds.ThroughRound != nil {
			extent = fmt.Sprintf("through round %d", *rounds.ThroughRound)
		}
		fmt.Fprintf(w, "%s committee %q epoch %d %s.\n", prefix, rounds.Committee, rounds.Epoch, extent)
	}
}

func printOutages(w io.Writer, outages []string) {
	for _, outage := range outages {
		fmt.Fprintf(w, "Outage: the file %s.\n", outage)
	}
}
