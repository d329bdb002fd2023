package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

func newCheckCommand(global *globalOptions) *cobra.Command {
	var options history.Options
	var phaseTexts []string
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check a recorded history against the promises",
		Long: "Check a history from `qcmesh load --history`, or merge and check the histories or the summaries of a run's shards.\n" +
			"Exit status 1 means a violation.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
			switch isSummary := history.SummaryFormat.Recognize(paths[0]) == nil; {
			case isSummary && len(options.AffectedNodes) > 0:
				return fmt.Errorf("%s is a summary, which has the --affected-nodes of its load command; omit that flag", paths[0])
			case isSummary:
				return global.checkSummaries(paths, options.ClockSkew, phaseTexts)
			case len(phaseTexts) > 0:
				return fmt.Errorf("--phases needs the files of `qcmesh load --summary`, and %s is not one", paths[0])
			}
			return global.checkHistories(paths, options)
		},
	}
	command.Flags().DurationVar(&options.ClockSkew, "clock-skew", history.DefaultClockSkew, "largest difference between two shards' clocks")
	command.Flags().StringSliceVar(&phaseTexts, "phases", nil, "also report on these `ranges` of seconds of summaries, such as healthy:0-60,outage:60-90")
	addAffectedNodesFlag(command, &options)
	return command
}

func addAffectedNodesFlag(command *cobra.Command, options *history.Options) {
	usage := "also report on the requests that one of these `nodes` owns, such as node-3,node-12"
	command.Flags().Func("affected-nodes", usage, func(list string) error {
		ids, err := parseEach(strings.Split(list, ","), topology.ParseNodeID)
		options.AffectedNodes = append(options.AffectedNodes, ids...)
		return err
	})
}

func (g *globalOptions) checkSummaries(paths []string, clockSkew time.Duration, phaseTexts []string) error {
	phases, err := history.ParsePhases(phaseTexts)
	if err != nil {
		return err
	}
	summaries, err := history.ReadSummaryFiles(paths)
	if err != nil {
		return err
	}
	report, err := history.MergeSummaries(summaries, clockSkew, phases)
	if err != nil {
		return err
	}
	return g.printFindings(report, &report.Findings)
}

func (g *globalOptions) checkHistories(paths []string, options history.Options) error {
	histories := make([]*history.History, len(paths))
	var readers errgroup.Group
	for index, path := range paths {
		readers.Go(func() (err error) {
			histories[index], err = history.ReadFile(path)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	report, err := history.Check(histories, options)
	if err != nil {
		return err
	}
	return g.printFindings(report, &report.Findings)
}

// printFindings prints report, and fails if its findings include a violation.
func (g *globalOptions) printFindings(report fmt.Stringer, findings *history.Findings) error {
	if err := g.printResult(report, func(output io.Writer) { fmt.Fprint(output, report) }); err != nil {
		return err
	}
	if findings.ViolationCount > 0 {
		return &statusError{exitNegative, fmt.Errorf("found %d violations", findings.ViolationCount)}
	}
	return nil
}
