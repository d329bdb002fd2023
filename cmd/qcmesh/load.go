package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/wilhaven/qcmesh/internal/base/outputfile"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

func newLoadCommand(global *globalOptions) *cobra.Command {
	var (
		config      = loadgen.DefaultConfig()
		options     history.Options
		historyPath string
		summaryPath string
		isAudited   bool
		isConfirmed bool
	)
	command := &cobra.Command{
		Use:   "load",
		Short: "Send open-loop load to a running test mesh and check every answer",
		Long: "Register new committees on a running mesh, send open-loop load, and check every answer.\n" +
			"Their signers' keys are derived from the authority's key in the admin directory.\n" +
			"The committees, their records and their evidence stay in the mesh. Exit status 1 means a violation.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := errors.Join(checkOptionalPath(history.FileFormat, historyPath), checkOptionalPath(history.SummaryFormat, summaryPath), config.Validate()); err != nil {
				return err
			}
			if !isConfirmed && config.ShardIndex == 0 { // The other shards use only the committees of shard 0.
				if err := confirmTestMesh(command.Context(), global.directory); err != nil {
					return err
				}
			}
			run, err := loadgen.Prepare(command.Context(), global.directory, config, os.Stderr)
			if err != nil {
				return err
			}
			err = run.Execute(command.Context())
			if err == nil && isAudited {
				err = run.SendAudit(command.Context())
			}
			if err == nil {
				run.RecordSeals(command.Context())
			}
			if err := errors.Join(err, run.Close()); err != nil {
				return err
			}
			return global.reportRun(run.History, options, historyPath, summaryPath)
		},
	}
	addLoadFlags(command, &config)
	command.MarkFlagsMutuallyExclusive("receipts", "retry-without-backoff")
	addAffectedNodesFlag(command, &options)
	command.Flags().StringVar(&historyPath, "history", "", "write the history to this `file`; replaces only a history")
	command.Flags().StringVar(&summaryPath, "summary", "", "write to this `file` the small part of the history that check needs to merge shards; replaces only a summary")
	command.Flags().BoolVar(&isAudited, "audit", false, "afterwards ask about every certificate again, to find acceptances that a fault erased")
	command.Flags().BoolVarP(&isConfirmed, "yes", "y", false, "do not ask if the mesh has other committees than those of load")
	return command
}

// checkOptionalPath fails before the run if path is set and not writable.
func checkOptionalPath(format outputfile.Format, path string) error {
	if path == "" {
		return nil
	}
	return format.Check(path)
}

// reportRun checks recorded, and writes it and its summary to the paths that are set.
func (g *globalOptions) reportRun(recorded *history.History, options history.Options, historyPath, summaryPath string) error {
	var writeErr error
	if historyPath != "" {
		writeErr = recorded.WriteFile(historyPath)
	}
	report, err := history.Check([]*history.History{recorded}, options)
	if err != nil {
		return errors.Join(writeErr, err)
	}
	if summaryPath != "" {
		writeErr = errors.Join(writeErr, history.SummaryFormat.Write(summaryPath, history.NewSummary(recorded, report, options.AffectedNodes).Write))
	}
	return errors.Join(g.printFindings(report, &report.Findings), writeErr)
}

func confirmTestMesh(ctx context.Context, meshDirectory string) error {
	mesh, names, err := loadgen.ListOtherCommittees(ctx, meshDirectory)
	if err != nil || len(names) == 0 {
		return err
	}
	return requireConfirmation(ctx, fmt.Sprintf("mesh %q has other committees (%d, such as %q), and load adds test committees and evidence that can never be removed",
		mesh, len(names), names[0]), false)
}

func addLoadFlags(command *cobra.Command, c *loadgen.Config) {
	flags := command.Flags()
	flags.Float64Var(&c.Rate, "rate", c.Rate, "new valid certificates per second, over all shards")
	flags.DurationVar(&c.Duration, "duration", c.Duration, "length of the timed part")
	flags.DurationVar(&c.WarmUp, "warm-up", c.WarmUp, "length of the untimed load before it")
	flags.DurationVar(&c.Timeout, "timeout", c.Timeout, "how long a client retries one request")
	flags.Uint64Var(&c.Seed, "seed", c.Seed, "seed of the traffic; keys and names are new in every run")
	flags.IntVar(&c.ClientCount, "clients", c.ClientCount, "clients over all shards, each with its own identity and connections")
	flags.IntVar(&c.CommitteeCount, "committees", c.CommitteeCount, "committees that carry the valid load")
	flags.IntVar(&c.SignerCount, "signers", c.SignerCount, "honest signers")
	flags.IntVar(&c.StripeCount, "stripe-count", c.StripeCount, "stripes per committee (default: the registry's)")
	flags.IntVar(&c.AgedEpochCount, "aged-epochs", 0, "first register, seal and prune this many earlier epochs of the committees, a day's worth at a time")
	flags.DurationSliceVar(&c.RolloverOffsets, "rollover-at", nil, "`offsets` in the timed part, in ascending order, at which all committees start their next epoch")
	flags.DurationVar(&c.RolloverLead, "rollover-lead", c.RolloverLead, "how long before a rollover its epochs are registered")
	flags.Float64Var(&c.RecheckShare, "recheck-share", c.RecheckShare, "re-checks per new certificate")
	flags.Float64Var(&c.ConflictRate, "conflict-rate", c.ConflictRate, "contested keys per second")
	flags.IntVar(&c.EquivocatorCommitteeCount, "equivocator-committees", c.EquivocatorCommitteeCount,
		"other committees that one equivocator of each contested key belongs to")
	flags.StringVar((*string)(&c.Spray), "spray", "", "spray one key for a second with conflicting, forged or replayed certificates")
	flags.IntVar(&c.SprayCount, "spray-count", c.SprayCount, "certificates in the spray, over all shards")
	flags.DurationVar(&c.SprayAt, "spray-at", c.SprayAt, "start of the spray within the timed part")
	flags.BoolVar(&c.RetryWithoutBackoff, "retry-without-backoff", false, "resend at once after a hold, to test overload")
	flags.BoolVar(&c.Coordinated, "coordinated", false, "send each certificate to one owner, which coordinates, instead of asking all owners for votes")
	flags.BoolVar(&c.DisablePrecheck, "disable-precheck", false, "leave all signature checks to the owners")
	flags.BoolVar(&c.Receipts, "receipts", false, "ask for a receipt with each acceptance, and verify its signatures")
	flags.Func("shard", "send part `i/n` of the load, with i from 0; all shards need the same other flags", func(text string) error {
		index, count, _ := strings.Cut(text, "/")
		var indexErr, countErr error
		c.ShardIndex, indexErr = strconv.Atoi(index)
		c.ShardCount, countErr = strconv.Atoi(count)
		if indexErr != nil || countErr != nil {
			return errors.New("expected the form 3/20")
		}
		return nil
	})
	flags.Func("start-at", "start the timed part at this `time`, in Unix seconds or RFC 3339", func(text string) (err error) {
		if seconds, parseErr := strconv.ParseInt(text, 10, 64); parseErr == nil {
			c.StartAt = time.Unix(seconds, 0)
		} else {
			c.StartAt, err = time.Parse(time.RFC3339, text)
		}
		if err != nil {
			return errors.New("expected Unix seconds or a time such as 2027-01-08T12:00:00Z")
		}
		if time.Now().After(c.StartAt) {
			return fmt.Errorf("%s is in the past", c.StartAt.UTC().Format(time.RFC3339))
		}
		return nil
	})
}
