package history

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// Phase is a named range of the seconds of the timed part, without End.
type Phase struct {
	Name  string `json:"name"`
	Start int    `json:"startSecond"`
	End   int    `json:"endSecond"`
}

var anyTime = Phase{End: maxTimelineSeconds + groupWindowSeconds}

// ParsePhases parses texts of the form NAME:START-END.
func ParsePhases(texts []string) (phases []Phase, err error) {
	for _, text := range texts {
		name, seconds, _ := strings.Cut(text, ":")
		phase := Phase{Name: name}
		_, err = fmt.Sscanf(seconds+"\n", "%d-%d\n", &phase.Start, &phase.End)
		if err != nil || phase.Start < 0 || phase.End <= phase.Start || phase.End > maxTimelineSeconds {
			return nil, fmt.Errorf("phase is %q, expected a name and ascending seconds, such as outage:60-90", text)
		}
		phases = append(phases, phase)
	}
	return phases, nil
}

// PhaseFigures describes the requests that were scheduled in a phase.
type PhaseFigures struct {
	Phase
	Figures
	Affected         *Figures     `json:"affected,omitempty"`
	ConflictToStored Distribution `json:"conflictToStored"`
	// Shards compares the shards' p99s.
	Shards Spread `json:"shards"`
	// Groups compares the groups' p99s, over the whole windows of groupWindowSeconds that the phase contains.
	Groups Spread `json:"groups"`
}

// Spread compares the p99s of several shards or groups.
type Spread struct {
	MinP99Ms    float64 `json:"minP99Ms"`
	MedianP99Ms float64 `json:"medianP99Ms"`
	MaxP99Ms    float64 `json:"maxP99Ms"`
	// Slowest is the index of the shard or group with MaxP99Ms.
	Slowest int `json:"slowest"`
	// P99sMs has the p99 of each shard or group, and 0 for one without requests.
	P99sMs []float64 `json:"p99sMs"`
}

func computeSpread(tallies Tallies) Spread {
	type entry struct {
		index int
		p99Ms float64
	}
	var entries []entry
	p99sMs := make([]float64, len(tallies))
	for index, tally := range tallies {
		if distribution := tally.computeDistribution(); distribution.Count > 0 {
			p99sMs[index] = distribution.P99Ms
			entries = append(entries, entry{index, distribution.P99Ms})
		}
	}
	if len(entries) == 0 {
		return Spread{}
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return cmp.Compare(a.p99Ms, b.p99Ms) })
	slowest := entries[len(entries)-1]
	return Spread{entries[0].p99Ms, entries[len(entries)/2].p99Ms, slowest.p99Ms, slowest.index, p99sMs}
}

// MergedReport is a Report whose percentiles come from histograms, except ConflictToStored.
type MergedReport struct {
	Report
	// Phases starts with the whole timed part.
	Phases []PhaseFigures `json:"phases"`
	Groups Spread         `json:"groups"`
}

// MergeSummaries is Check for the summaries of some or all shards of one run. A violation
// that a shard has found by itself may be counted a second time.
func MergeSummaries(summaries []*Summary, clockSkew time.Duration, phases []Phase) (*MergedReport, error) {
	if err := errors.Join(validateSummaryShards(summaries), validateClockSkew(clockSkew)); err != nil {
		return nil, err
	}
	first, total := summaries[0], new(Summary)
	for _, s := range summaries {
		total.addFigures(s)
	}
	report := &MergedReport{Groups: computeSpread(total.sumGroups(anyTime)), Report: Report{
		RunID: first.RunID, MissingShardCount: first.ShardCount - len(summaries), StartUnixMs: first.Origin.Add(first.TimedStart).UnixMilli(),
		Findings: total.Findings, UnresolvedCount: total.UnresolvedCount,
		Figures: total.Timeline.computeTimeline(total.Elapsed), Kinds: make(map[string]Figures), SendLag: total.SendLag.computeDistribution(),
	}}
	report.addTotals(total, first, len(summaries))

	checker := newSummaryChecker(summaries, clockSkew, &report.Findings)
	checker.checkSummaries(summaries)
	delays, unconfirmedCount := checker.measureEvidence(anyTime)
	report.ConflictToStored, report.UnconfirmedEquivocatorCount = ComputeDistribution(delays), unconfirmedCount

	wholeRun := Phase{Name: "all", End: int((first.Duration + time.Second - 1) / time.Second)}
	for _, phase := range append([]Phase{wholeRun}, phases...) {
		figures := computePhase(phase, total, summaries)
		delays, _ := checker.measureEvidence(phase)
		figures.ConflictToStored = ComputeDistribution(delays)
		report.Phases = append(report.Phases, figures)
	}
	return report, nil
}

func validateSummaryShards(summaries []*Summary) error {
	headers, committees := make([]*History, len(summaries)), make(map[uint32]Committee)
	for index, s := range summaries {
		headers[index] = &History{RunID: s.RunID, ShardIndex: s.ShardIndex, ShardCount: s.ShardCount}
		for _, shared := range s.SharedCommittees {
			if other, found := committees[shared.Index]; found && !slices.Equal(other.Members, shared.Members) {
				return fmt.Errorf("committee %d has members %v and %v, expected shards of one run", shared.Index, other.Members, shared.Members)
			}
			committees[shared.Index] = shared.Committee
		}
	}
	return validateShards(headers)
}

// addFigures adds the findings and the figures of other to s.
func (s *Summary) addFigures(other *Summary) {
	s.Findings.addFindings(&other.Findings)
	s.UnresolvedCount += other.UnresolvedCount
	s.Elapsed = max(s.Elapsed, other.Elapsed)
	s.Timeline.mergeTallies(other.Timeline)
	s.AffectedTimeline.mergeTallies(other.AffectedTimeline)
	for group, timeline := range other.GroupTimelines {
		s.getGroupTimeline(group).mergeTallies(timeline)
	}
	s.Kinds.mergeTallies(other.Kinds)
	s.SendLag.merge(&other.SendLag)
	s.GeneratorCPU += other.GeneratorCPU
	s.Usage = append(s.Usage, other.Usage...)
}

func (r *MergedReport) addTotals(total, first *Summary, shardCount int) {
	for kind, tally := range total.Kinds {
		if figures := tally.computeFigures(total.Elapsed); figures.Count > 0 {
			r.Kinds[Kind(kind).String()] = figures
		}
	}
	if len(total.AffectedTimeline) > 0 {
		r.Affected = new(total.AffectedTimeline.computeTimeline(total.Elapsed))
	}
	var busiestCount int
	for _, tally := range total.sumGroups(anyTime) {
		busiestCount = max(busiestCount, tally.computeDistribution().Count)
	}
	r.BusiestGroupOverMean = computeRatio(float64(busiestCount*first.GroupCount), float64(r.Count))
	r.GeneratorCPUMicrosecondsPerRequest = computeRatio(float64(total.GeneratorCPU.Microseconds()), float64(r.SendLag.Count))
	if len(total.Usage) > 0 {
		r.Usage = computeUsage(total.Usage, float64(r.AcceptedCount*first.ShardCount)/float64(shardCount))
	}
}

func computePhase(phase Phase, total *Summary, summaries []*Summary) PhaseFigures {
	length := time.Duration(phase.End-phase.Start) * time.Second
	figures := PhaseFigures{Phase: phase, Figures: total.Timeline.sumRange(phase.Start, phase.End).computeFigures(length)}
	if len(total.AffectedTimeline) > 0 {
		figures.Affected = new(total.AffectedTimeline.sumRange(phase.Start, phase.End).computeFigures(length))
	}
	var byShard Tallies
	for _, s := range summaries {
		*byShard.getTally(s.ShardIndex) = *s.Timeline.sumRange(phase.Start, phase.End)
	}
	figures.Shards, figures.Groups = computeSpread(byShard), computeSpread(total.sumGroups(phase))
	return figures
}

// String formats the report for a terminal, without the timelines.
func (r *MergedReport) String() string {
	return formatTable(func(table io.Writer) {
		fmt.Fprintln(table, "PHASE\tSECONDS\tACCEPTED\tUNDECIDED\tP50 MS\tP99 MS\tP99.9 MS\tMAX MS\tAFFECTED P99 MS\tSTORED P50, P99 MS\tSHARDS' P99 MS\tGROUPS' P99 MS")
		for _, p := range r.Phases {
			affected := "-"
			if p.Affected != nil {
				affected = fmt.Sprintf("%.2f", p.Affected.P99Ms)
			}
			fmt.Fprintf(table, "%s\t%d-%d\t%d\t%d\t%.2f\t%.2f\t%.2f\t%.2f\t%s\t%.0f, %.0f\t%s\t%s\n", p.Name, p.Start, p.End, p.AcceptedCount, p.UndecidedCount,
				p.P50Ms, p.P99Ms, p.P999Ms, p.MaxMs, affected, p.ConflictToStored.P50Ms, p.ConflictToStored.P99Ms, p.Shards.format("shard"), p.Groups.format("group"))
		}
	}) + fmt.Sprintf("Groups' p99 ms: %s\n\n", r.Groups.format("group")) + r.Report.String()
}

func (s Spread) format(noun string) string {
	if len(s.P99sMs) == 0 {
		return "-"
	}
	return fmt.Sprintf("min %.1f, median %.1f, max %.1f (%s %d)", s.MinP99Ms, s.MedianP99Ms, s.MaxP99Ms, noun, s.Slowest)
}
