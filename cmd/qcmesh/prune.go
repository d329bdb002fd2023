package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
)

func newPruneCommand(global *globalOptions) *cobra.Command {
	var options admin.RetentionOptions
	command := &cobra.Command{
		Use:   "prune --older-than AGE",
		Short: "Seal and prune the committee epochs that were superseded more than AGE ago",
		Long: "Seal and prune the committee epochs whose successors were registered more than AGE ago.\n" +
			"An epoch with an acceptance within AGE is kept, and so are its committee's later epochs.",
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
	requireFlags(command, "older-than")
	return global.bindRegistryAdmin(command, func(ctx context.Context, mesh *admin.Admin, _ []string) error {
		result, err := mesh.PruneSupersededEpochs(ctx, options)
		if err != nil {
			return err
		}
		printWarnings(listRetentionWarnings(result))
		return global.printResult(result, func(w io.Writer) { printRetention(w, result, options.DryRun) })
	})
}

// parseAge accepts a Go duration, or a number of days such as 90d.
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
	return age, nil
}

func listRetentionWarnings(result *admin.RetentionResult) (warnings []string) {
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

func printRetention(w io.Writer, result *admin.RetentionResult, isDryRun bool) {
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
	fmt.Fprintf(w, "%s %d epochs. Another %d were superseded more recently.\n", action, len(result.Epochs), result.YoungerEpochCount)
}
