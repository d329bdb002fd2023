package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/retention"
)

func newPruneCommand(global *globalOptions) *cobra.Command {
	var options retention.Options
	command := &cobra.Command{
		Use:   "prune --older-than AGE",
		Short: "Seal and prune the committee epochs that were superseded more than AGE ago",
		Long: "Seal and prune the committee epochs whose successors had their first acceptance more than AGE ago.\n" +
			"An epoch with an acceptance or a re-check within AGE is kept, and so are its committee's later epochs.",
		Args: cobra.NoArgs,
	}
	command.Flags().Func("older-than", "retention period: an `age` such as 90d or 36h", func(text string) (err error) {
		options.Age, err = parseAge(text)
		return err
	})
	command.Flags().Func("export-directory", "first write the epochs' acceptances to a new JSON Lines file in this `directory`", func(text string) error {
		options.ExportDirectory = text
		if text == "" { // for example, an unset variable in a script
			return errors.New("expected a directory")
		}
		return nil
	})
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "list the epochs, and change nothing")
	isConfirmed := command.Flags().BoolP("yes", "y", false, "do not ask on a terminal")
	requireFlags(command, "older-than")
	return global.bindRegistryAdmin(command, func(ctx context.Context, mesh *admin.Admin, _ []string) error {
		options.Review = func(epochs []retention.SupersededEpoch) error {
			printRetentionScope(epochs)
			if *isConfirmed {
				return nil
			}
			return confirmOnTerminal(ctx, "A seal and a prune are permanent. Continue?", false)
		}
		result, err := retention.New(mesh).PruneSupersededEpochs(ctx, options)
		if err != nil {
			return err
		}
		printWarnings(listRetentionWarnings(result))
		if err := global.printResult(result, func(w io.Writer) { printRetention(w, result, options.DryRun) }); err != nil {
			return err
		}
		if skipped := result.SkippedCommittees; len(skipped) > 0 {
			return fmt.Errorf("skipped %d committees, such as %q: %w", len(skipped), skipped[0], result.SkipCause)
		}
		return nil
	})
}

// parseAge accepts a Go duration, or a number of days such as 90d. It rejects
// minutes without another unit, because 6m may be meant as six months.
func parseAge(text string) (time.Duration, error) {
	const day = 24 * time.Hour
	age, err := time.ParseDuration(text)
	if dayText, isDays := strings.CutSuffix(text, "d"); isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(dayText, 10, 64)
		age = time.Duration(min(dayCount, uint64(math.MaxInt64/day))) * day
	}
	if err != nil || age < 0 {
		return 0, errors.New("expected a non-negative age with a unit, such as 90d or 36h")
	}
	if strings.TrimLeft(text, "+.0123456789") == "m" {
		return 0, errors.New(`the unit "m" may mean minutes or months, expected days, hours or seconds, such as 90d, 36h or 600s`)
	}
	return age, nil
}

// printRetentionScope summarizes epochs, which is not empty.
func printRetentionScope(epochs []retention.SupersededEpoch) {
	committees := map[string]bool{}
	for _, epoch := range epochs {
		committees[epoch.Committee] = true
	}
	newest := slices.MaxFunc(epochs, func(a, b retention.SupersededEpoch) int { return a.SupersededAt.Compare(b.SupersededAt) })
	printProgress("Selected %d epochs of %d committees, which --dry-run lists. The newest is committee %q epoch %d, superseded at %s.",
		len(epochs), len(committees), newest.Committee, newest.Epoch, newest.SupersededAt.Format(time.RFC3339))
}

func listRetentionWarnings(result *retention.Result) (warnings []string) {
	if kept := result.InUseEpochs; len(kept) > 0 {
		warnings = append(warnings, fmt.Sprintf("keeping %d superseded epochs of committees that still use them, such as committee %q epoch %d",
			len(kept), kept[0].Committee, kept[0].Epoch))
	}
	if result.Export != nil && len(result.Export.IncompleteEpochs) > 0 {
		incomplete := result.Export.IncompleteEpochs
		warnings = append(warnings, fmt.Sprintf("%d exported epochs had already lost records to a restore or a prune, such as committee %q epoch %d",
			len(incomplete), incomplete[0].Committee, incomplete[0].Epoch))
	}
	return warnings
}

func printRetention(w io.Writer, result *retention.Result, isDryRun bool) {
	action := "Sealed and pruned"
	if isDryRun {
		action = "Would seal and prune"
		for _, epoch := range result.Epochs {
			fmt.Fprintf(w, "%s\tepoch %d\tsuperseded at %s\n", epoch.Committee, epoch.Epoch, epoch.SupersededAt.Format(time.RFC3339))
		}
	}
	if result.Export != nil {
		fmt.Fprintf(w, "Exported %d acceptances to %s.\n", result.Export.AcceptanceCount, result.Export.Path)
	}
	fmt.Fprintf(w, "%s %d epochs. Another %d were superseded more recently, or their successors are still unused.\n", action, len(result.Epochs), result.YoungerEpochCount)
}
