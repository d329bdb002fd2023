package history

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Options configures Check.
type Options struct {
	// ClockSkew bounds the difference between any two shards' clocks. Events of
	// different shards that are closer than this count as concurrent.
	ClockSkew time.Duration
	// AffectedNodes selects the groups for Report.Affected. The group of a
	// sprayed key is always selected.
	AffectedNodes []topology.NodeID
}

// Report holds the violations and the figures of a run. The embedded Figures
// describe the new certificates.
type Report struct {
	RunID             string `json:"runId"`
	MissingShardCount int    `json:"missingShardCount"`
	// StartUnixMs is the start of second 0 of the timelines.
	StartUnixMs int64 `json:"startUnixMs"`
	Findings
	// UnresolvedCount counts the timed requests of any kind that were retried
	// until their timeout.
	UnresolvedCount int `json:"unresolvedCount"`
	Figures
	Kinds map[string]Figures `json:"kinds"`
	// Affected describes the new certificates and re-checks of the selected groups.
	Affected *Figures `json:"affected,omitempty"`
	// ConflictToStored runs, per equivocator, from the conflicting request to the
	// first response that showed the evidence as stored.
	ConflictToStored Distribution `json:"conflictToStored"`
	// UnconfirmedEquivocatorCount counts the equivocators without such a response.
	UnconfirmedEquivocatorCount int `json:"unconfirmedEquivocatorCount"`
	// SendLag runs from the scheduled to the actual send time. Latency includes it.
	SendLag                            Distribution `json:"sendLag"`
	GeneratorCPUMicrosecondsPerRequest float64      `json:"generatorCpuMicrosecondsPerRequest"`
	BusiestGroupOverMean               float64      `json:"busiestGroupOverMean"`
	Usage                              *Usage       `json:"usage,omitempty"`
}

// Check applies every rule to some or all shards of one run, and computes their
// merged figures. A violation is part of the report, not an error.
func Check(histories []*History, options Options) (*Report, error) {
	if err := validateShards(histories); err != nil {
		return nil, err
	}
	if err := validateClockSkew(options.ClockSkew); err != nil {
		return nil, err
	}
	report := Summarize(histories, options.AffectedNodes)
	report.checkRuns([][]*History{histories}, options.ClockSkew)
	return report, nil
}

func validateClockSkew(clockSkew time.Duration) error {
	if clockSkew < 0 {
		return fmt.Errorf("clock skew is %v, expected at least 0", clockSkew)
	}
	return nil
}

// CheckStages is Check for one or more consecutive runs of one process. Each stage
// has a population of its own, and all have the same Origin and TimedStart.
func CheckStages(stages []*History) *Report {
	report := Summarize(stages, nil)
	report.MissingShardCount = 0
	report.checkRuns(slices.Collect(slices.Chunk(stages, 1)), 0)
	return report
}

// checkRuns checks the shards of each run.
func (r *Report) checkRuns(runs [][]*History, clockSkew time.Duration) {
	var allDelays []time.Duration
	for _, shards := range runs {
		checker := newChecker(shards, clockSkew, &r.Findings)
		checker.checkRules()
		delays, unconfirmedCount := checker.measureEvidence(anyTime)
		allDelays = append(allDelays, delays...)
		r.UnconfirmedEquivocatorCount += unconfirmedCount
	}
	r.ConflictToStored = ComputeDistribution(allDelays)
}

// Summarize computes the figures of one or more shards, and checks no rule.
func Summarize(histories []*History, affectedNodes []topology.NodeID) *Report {
	first := histories[0]
	report := &Report{
		RunID:             first.RunID,
		MissingShardCount: first.ShardCount - len(histories),
		StartUnixMs:       first.Origin.Add(first.TimedStart).UnixMilli(),
	}
	tasks := []func(){
		func() { report.addKinds(histories) },
		func() { report.addGeneratorFigures(histories) },
		func() { report.addAffected(histories, affectedNodes) },
		func() { report.BusiestGroupOverMean = computeImbalance(histories) },
	}
	parallel.ProcessEach(len(tasks), func(index int) { tasks[index]() })
	for _, history := range histories {
		if len(history.Usage) > 0 {
			// The verifiers also served the missing shards, which have equal shares.
			report.Usage = computeUsage(history.Usage, float64(report.AcceptedCount*first.ShardCount)/float64(len(histories)))
		}
	}
	return report
}

func (r *Report) addKinds(histories []*History) {
	var byKind [KindUntimed]Figures
	parallel.ProcessEach(len(byKind), func(kind int) {
		byKind[kind] = computeFigures(histories, func(o *Operation) bool { return o.Kind == Kind(kind) })
	})
	r.Figures, r.Kinds = byKind[KindNew], make(map[string]Figures)
	for kind, figures := range byKind {
		if figures.Count > 0 {
			figures.Timeline = nil
			r.Kinds[Kind(kind).String()] = figures
		}
	}
}

func (r *Report) addGeneratorFigures(histories []*History) {
	lags := make([]time.Duration, 0, len(histories)*len(histories[0].Operations))
	var cpuTime time.Duration
	for _, history := range histories {
		cpuTime += history.GeneratorCPU
		for index := range history.Operations {
			if operation := &history.Operations[index]; operation.Kind != KindUntimed {
				lags = append(lags, operation.Start-operation.Scheduled)
				if !operation.IsDecided() && !operation.IsSingleAttempt() {
					r.UnresolvedCount++
				}
			}
		}
	}
	r.SendLag = ComputeDistribution(lags)
	r.GeneratorCPUMicrosecondsPerRequest = computeRatio(float64(cpuTime.Microseconds()), float64(len(lags)))
}

func (r *Report) addAffected(histories []*History, nodes []topology.NodeID) {
	if groups := findAffectedGroups(histories, nodes); len(groups) > 0 {
		r.Affected = new(computeFigures(histories, func(o *Operation) bool { return isAffected(o, groups) }))
	}
}

func isAffected(o *Operation, groups map[topology.GroupID]bool) bool {
	return (o.Kind == KindNew || o.Kind == KindRecheck) && groups[o.Group]
}

func findAffectedGroups(histories []*History, nodes []topology.NodeID) map[topology.GroupID]bool {
	groups := make(map[topology.GroupID]bool)
	for _, node := range nodes {
		groups[topology.Layout{Replicas: histories[0].Replicas, HasAddedOwner: histories[0].HasAddedOwner}.Group(node)] = true
	}
	for _, history := range histories {
		for index := range history.Operations {
			if operation := &history.Operations[index]; operation.Kind == KindSpray {
				groups[operation.Group] = true
			}
		}
	}
	return groups
}

// formatTable aligns the tab-separated rows that write produces.
func formatTable(write func(table io.Writer)) string {
	var text strings.Builder
	table := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	write(table)
	table.Flush()
	return text.String()
}

func (r *Report) writeKinds(table io.Writer) {
	fmt.Fprintln(table, "REQUESTS\tACCEPTED\tREFUSED\tUNDECIDED\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS")
	writeRow := func(name string, f Figures) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\n",
			name, f.AcceptedCount, f.RefusedCount, f.UndecidedCount, f.P50Ms, f.P99Ms, f.P999Ms, f.MaxMs)
	}
	for kind := range KindUntimed {
		if figures, found := r.Kinds[kind.String()]; found {
			writeRow(kind.String(), figures)
		}
	}
	if r.Affected != nil {
		writeRow("affected", *r.Affected)
	}
}

// String formats the report for a terminal, without the timelines.
func (r *Report) String() string {
	var text strings.Builder
	text.WriteString(formatTable(r.writeKinds))
	fmt.Fprintf(&text, "\nRate: %.0f new certificates a second; the busiest group has %.2f times the mean\n", r.AchievedRate, r.BusiestGroupOverMean)
	fmt.Fprintf(&text, "Conflict to stored: p50 %.2f ms, p99 %.2f ms over %d signers (%d unconfirmed)\n",
		r.ConflictToStored.P50Ms, r.ConflictToStored.P99Ms, r.ConflictToStored.Count, r.UnconfirmedEquivocatorCount)
	fmt.Fprintf(&text, "Generator: send lag p50 %.2f ms, p99 %.2f ms\n", r.SendLag.P50Ms, r.SendLag.P99Ms)
	if r.GeneratorCPUMicrosecondsPerRequest > 0 {
		fmt.Fprintf(&text, "Per request: %.1f µs of generator CPU\n", r.GeneratorCPUMicrosecondsPerRequest)
	}
	if u := r.Usage; u != nil {
		fmt.Fprintf(&text, "Per new certificate: %.1f µs of verifier CPU, %.2f peer messages, %.3f fsyncs\n",
			u.CPUMicrosecondsPerCertificate, u.PeerMessagesPerCertificate, u.SyncsPerCertificate)
		fmt.Fprintf(&text, "Per verifier (%d answered): RSS %.0f MiB (max %.0f), %.1f peer and %.1f client connections\n",
			u.NodeCount, u.MeanResidentMiB, u.MaxResidentMiB, u.PeerConnectionsPerNode, u.ClientConnectionsPerNode)
	}
	if r.MissingShardCount > 0 {
		fmt.Fprintf(&text, "Incomplete: %d of the run's shards are not included\n", r.MissingShardCount)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "VIOLATION %s: %s\n", violation.Rule, violation.Message)
	}
	fmt.Fprintf(&text, "Checked %d requests: %d unresolved, %d violations\n", r.OperationCount, r.UnresolvedCount, r.ViolationCount)
	return text.String()
}
