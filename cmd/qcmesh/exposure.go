package main

import (
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/spreadsheet"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

func newExposureCommand(global *globalOptions) *cobra.Command {
	var query reports.ExposureQuery
	command := &cobra.Command{
		Use:   "exposure {--signer SIGNERS | --all}",
		Short: "List the possibly accepted releases that carry any of some signers",
		Long: "List the possibly accepted releases that carry any of the selected signers, one row per release. The remaining\n" +
			"weight omits those signers, and every signer that is revoked or has evidence. The exit status is 3 if the list\n" +
			"is incomplete, or 4 if it lacks only entirely pruned epochs.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&query.Signers, "signer", nil, "lineage IDs or base64 public keys of the `signers`; one that is revoked or has no key includes its descendants; may be repeated")
	flags.BoolVar(&query.AllAccused, "all", false, "select every signer that is revoked or has evidence against it, and the members that a later parent made related")
	flags.BoolVar(&query.QuorumLostOnly, "quorum-lost", false, "list only the releases whose remaining weight is below the threshold")
	isCSV := flags.Bool("csv", false, "print the releases as CSV")
	return global.bindReader(command, func(ctx context.Context, mesh *admin.Admin, _ []string) error {
		if len(query.Signers) == 0 && !query.AllAccused {
			return errors.New("no signer is selected, expected --signer SIGNERS or --all")
		}
		if *isCSV && global.json {
			return errors.New("--csv and --json are both set, expected at most one")
		}
		exposure, err := reports.New(mesh).FetchExposure(ctx, query)
		if err != nil {
			return err
		}
		incompleteStatus := selectIncompleteStatus(&exposure.Completeness)
		if !*isCSV {
			return global.printAnswer(!exposure.Incomplete, incompleteStatus, exposure, func(w io.Writer) { printExposure(w, exposure, query) })
		}
		printExposureSummary(os.Stderr, exposure, query)
		if err := writeExposureCSV(os.Stdout, exposure.Releases); err != nil || !exposure.Incomplete {
			return err
		}
		return &statusError{status: incompleteStatus}
	})
}

func printExposure(w io.Writer, exposure *reports.Exposure, query reports.ExposureQuery) {
	fmt.Fprintln(w, "COMMITTEE\tEPOCH\tROUND\tHEAD DIGEST\tREMAINING WEIGHT\tTHRESHOLD\tTIME\tCLIENT\tSIGNERS")
	for _, release := range exposure.Releases {
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%d\t%d\t%s\t%s\t%s\n", release.Committee, release.Epoch, release.Round, release.HeadDigest,
			release.RemainingWeight, release.Threshold, release.Time.Format(time.RFC3339), release.Client, strings.Join(release.Signers, " "))
	}
	printExposureSummary(w, exposure, query)
}

func printExposureSummary(w io.Writer, exposure *reports.Exposure, query reports.ExposureQuery) {
	subject := exposure.Signer
	if len(exposure.Signers) != 1 {
		subject = fmt.Sprintf("any of %d signers", len(exposure.Signers))
	}
	if query.QuorumLostOnly {
		subject += " and lost their quorum"
	}
	fmt.Fprintf(w, "%d possibly accepted releases carry %s.\n", len(exposure.Releases), subject)
	printCompleteness(w, &exposure.Completeness, len(exposure.IncompleteEpochs))
}

// selectIncompleteStatus returns the exit status for an incomplete list.
func selectIncompleteStatus(c *reports.Completeness) int {
	if c.IsCompleteForRetainedEpochs() {
		return exitReconcile
	}
	return exitHold
}

// printCompleteness gives the reasons for which a list is incomplete, with up to maxEpochCount of the epochs.
func printCompleteness(w io.Writer, c *reports.Completeness, maxEpochCount int) {
	if c.RolledBack {
		fmt.Fprintln(w, "The list is incomplete: the mesh was rolled back.")
	}
	if c.JournalError != "" {
		fmt.Fprintf(w, "The list may be incomplete: the journal cannot be checked for a rollback: %s\n", c.JournalError)
	}
	if c.MayLackEpochs {
		fmt.Fprintln(w, "The list may be incomplete: a rollback before a restore of group 0 may have erased whole epochs.")
	}
	for _, group := range c.IncompleteGroups {
		fmt.Fprintf(w, "The list is incomplete: no majority of group %d answered.\n", group)
	}
	if len(c.UnansweredOwners) > 0 {
		fmt.Fprintf(w, "The list may be incomplete: the owners %v did not answer. A release that only they have held in this period keeps that time when it is accepted later. "+
			"List the period again once they are ready or replaced.\n", c.UnansweredOwners)
	}
	for _, epoch := range c.IncompleteEpochs[:min(len(c.IncompleteEpochs), maxEpochCount)] {
		fmt.Fprintf(w, "The list is incomplete: committee %q epoch %d was pruned or restored.\n", epoch.Committee, epoch.Epoch)
	}
	if omittedCount := len(c.IncompleteEpochs) - maxEpochCount; omittedCount > 0 {
		fmt.Fprintf(w, "So were %d more epochs.\n", omittedCount)
	}
	if c.Incomplete && c.IsCompleteForRetainedEpochs() {
		fmt.Fprintf(w, "It lacks only those %d entirely pruned epochs; look for their releases in the retention exports.\n", c.PrunedEpochCount)
	}
}

func writeExposureCSV(w io.Writer, releases []*reports.Release) error {
	rows := [][]string{{"committee", "epoch", "round", "headDigest", "remainingWeight", "threshold", "time", "client", "signers"}}
	for _, release := range releases {
		rows = append(rows, []string{
			spreadsheet.FormatText(release.Committee), spreadsheet.FormatInteger(release.Epoch), spreadsheet.FormatInteger(release.Round),
			spreadsheet.FormatText(release.HeadDigest), strconv.Itoa(release.RemainingWeight), strconv.Itoa(release.Threshold),
			release.Time.Format(time.RFC3339), spreadsheet.FormatText(release.Client), spreadsheet.FormatText(strings.Join(release.Signers, " ")),
		})
	}
	return csv.NewWriter(w).WriteAll(rows)
}
