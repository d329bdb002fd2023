package main

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

func newCheckCommand(global *globalOptions) *cobra.Command {
	var options history.Options
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Check a recorded history against the promises",
		Long: "Check a history from `qcmesh load --history`, or merge and check those of a run's shards.\n" +
			"Exit status 1 means a violation.",
		Args: cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) error {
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
			return global.checkHistories(histories, options)
		},
	}
	command.Flags().DurationVar(&options.ClockSkew, "clock-skew", history.DefaultClockSkew, "largest difference between two shards' clocks")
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

func (g *globalOptions) checkHistories(histories []*history.History, options history.Options) error {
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
