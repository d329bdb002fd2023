package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/retention"
)

// maxPrintedIncompleteEpochs keeps years of pruned epochs from filling the terminal.
const maxPrintedIncompleteEpochs = 10

// toleratedClockSkew is how far --since may be ahead of this machine's clock without a warning.
const toleratedClockSkew = 5 * time.Second

func newAcceptancesCommand(global *globalOptions) *cobra.Command {
	var query retention.AcceptanceQuery
	command := &cobra.Command{
		Use:   "acceptances --since TIME",
		Short: "Print the possibly accepted releases of a period as JSON Lines",
		Long: "Print the possibly accepted releases of a period as JSON Lines, in no particular order. The lines are those of\n" +
			"the retention export, but nothing is sealed or pruned. The exit status is 3 if the list is incomplete,\n" +
			"or 4 if the period reaches back to releases of entirely pruned epochs, and it lacks no others.",
		Args: cobra.NoArgs,
	}
	addTimeFlag(command, &query.Since, "since", "print the releases from this RFC 3339 `time` on")
	addTimeFlag(command, &query.Until, "until", "omit the releases from this RFC 3339 `time` on")
	command.Flags().StringVar(&query.Committee, "committee", "", "print only the releases of the committee with this `name`")
	requireFlags(command, "since")
	return global.bindReader(command, func(ctx context.Context, mesh *admin.Admin, _ []string) error {
		if command.Flags().Changed("until") && !query.Until.After(query.Since) {
			return fmt.Errorf("--until is %s, expected a time after --since", query.Until.Format(time.RFC3339Nano))
		}
		if command.Flags().Changed("committee") && query.Committee == "" {
			return errors.New("--committee is empty, expected a name")
		}
		warnIfFuture(query.Since)
		completeness, err := retention.New(mesh).WriteAcceptances(ctx, query, os.Stdout)
		if err != nil || !completeness.Incomplete {
			return err
		}
		printCompleteness(os.Stderr, completeness, maxPrintedIncompleteEpochs)
		if through := completeness.PrunedThrough; len(completeness.IncompleteEpochs) > 0 && !through.Before(query.Since.Truncate(time.Millisecond)) {
			printProgress("No release from %s on is pruned.", through.Add(time.Millisecond).Format(time.RFC3339Nano))
		}
		return &statusError{status: selectIncompleteStatus(completeness)}
	})
}

func addTimeFlag(command *cobra.Command, target *time.Time, name, usage string) {
	command.Flags().Func(name, usage, func(text string) (err error) {
		if *target, err = time.Parse(time.RFC3339, strings.ToUpper(text)); err != nil {
			return errors.New("expected an RFC 3339 time with a zone, such as 2027-01-08T00:00:00Z or 2027-01-08T09:30:00+01:00")
		}
		return nil
	})
}

// warnIfFuture keeps a mistyped date from passing for a period without releases. It is
// no error, because the verifiers' clocks decide, and this machine's may be wrong.
func warnIfFuture(since time.Time) {
	if now := time.Now(); since.Sub(now) > toleratedClockSkew {
		printProgress("warning: --since is %s, but the time is only %s, so the list omits every release so far", since.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339))
	}
}
