package history

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// Summary is what one shard contributes to MergeSummaries: the result of its own check, histograms, and the
// observations that only other shards can contradict. Its size does not grow with the rate. Times are offsets from Origin.
type Summary struct {
	RunID                  string
	ShardIndex, ShardCount int
	GroupCount             int
	Origin                 time.Time
	TimedStart, Duration   time.Duration
	// Elapsed runs from TimedStart to the end of the schedule or the last acceptance, whichever is later.
	Elapsed time.Duration

	Findings        Findings
	UnresolvedCount int
	// Timeline counts the new certificates, and AffectedTimeline those of Report.Affected.
	Timeline, AffectedTimeline, Kinds Tallies
	// GroupTimelines counts the new certificates by group, and then by window of groupWindowSeconds.
	GroupTimelines []Tallies
	SendLag        Histogram
	GeneratorCPU   time.Duration
	Usage          []NodeUsage

	// SharedOperations are all operations of SharedCommittees: those that got a conflict or a spray.
	// Other shards may use the same keys. Any other key is this shard's alone.
	SharedOperations []Operation
	SharedCommittees []SharedCommittee
	// Equivocators has each planned equivocator that an answer of this shard mentions or should mention.
	Equivocators []EquivocatorTimes
}

// groupWindowSeconds keeps the timelines of 100 groups within about 200 KB for a run of five minutes.
const groupWindowSeconds = 10

// getGroupTimeline extends GroupTimelines to group, if needed.
func (s *Summary) getGroupTimeline(group int) *Tallies {
	for len(s.GroupTimelines) <= group {
		s.GroupTimelines = append(s.GroupTimelines, nil)
	}
	return &s.GroupTimelines[group]
}

// sumGroups returns each group's tally of the windows that are entirely within phase.
func (s *Summary) sumGroups(phase Phase) (groups Tallies) {
	for _, timeline := range s.GroupTimelines {
		groups = append(groups, *timeline.sumRange((phase.Start+groupWindowSeconds-1)/groupWindowSeconds, phase.End/groupWindowSeconds))
	}
	return groups
}

// SharedCommittee is the element of Population.Committees at Index.
type SharedCommittee struct {
	Index uint32
	Committee
	Relations relations
}

// EquivocatorTimes has one shard's extreme observations of a signer. If any observation breaks a rule
// together with another shard's, then one of these does. A time is nil if there was no such observation.
type EquivocatorTimes struct {
	Signer int // index into Population.Lineage
	// FirstAccused and FirstStored are the earliest ends of answers that showed evidence at all, and as stored.
	FirstAccused, FirstStored *time.Duration `json:",omitempty"`
	// LastAccepted and LastRefused are the latest starts of decided requests for which the signer was eligible.
	LastAccepted, LastRefused *time.Duration `json:",omitempty"`
	// LastOmitted is the latest start of a listing without stored evidence against the signer.
	LastOmitted *time.Duration `json:",omitempty"`
}

func keepEarliest(kept **time.Duration, observed time.Duration) {
	if *kept == nil || observed < **kept {
		*kept = new(observed)
	}
}

func keepLatest(kept **time.Duration, observed time.Duration) {
	if *kept == nil || observed > **kept {
		*kept = new(observed)
	}
}

// NewSummary reduces a history. The report must be that of Check for this history alone, with the same affectedNodes.
func NewSummary(h *History, report *Report, affectedNodes []topology.NodeID) *Summary {
	s := &Summary{
		RunID: h.RunID, ShardIndex: h.ShardIndex, ShardCount: h.ShardCount, GroupCount: h.GroupCount,
		Origin: h.Origin, TimedStart: h.TimedStart, Duration: h.Duration, Elapsed: h.Duration,
		Findings: report.Findings, UnresolvedCount: report.UnresolvedCount, GeneratorCPU: h.GeneratorCPU, Usage: h.Usage,
		Equivocators: collectEquivocatorTimes(h),
	}
	s.addTallies(h, findAffectedGroups([]*History{h}, affectedNodes))
	s.addSharedKeys(h)
	return s
}

func (s *Summary) addTallies(h *History, affectedGroups map[topology.GroupID]bool) {
	for index := range h.Operations {
		operation := &h.Operations[index]
		if operation.Kind == KindUntimed {
			continue
		}
		s.SendLag.add(operation.Start - operation.Scheduled)
		s.Kinds.getTally(int(operation.Kind)).addOperation(operation)
		if isAffected(operation, affectedGroups) {
			s.AffectedTimeline.addToTimeline(operation, h.TimedStart)
		}
		if operation.Kind == KindNew {
			s.Timeline.addToTimeline(operation, h.TimedStart)
			s.getGroupTimeline(int(operation.Group)).getTally(findSecond(operation.Scheduled-h.TimedStart) / groupWindowSeconds).addOperation(operation)
			if operation.IsAccepted() {
				s.Elapsed = max(s.Elapsed, operation.End-h.TimedStart)
			}
		}
	}
}

func (s *Summary) addSharedKeys(h *History) {
	isShared := make([]bool, len(h.Committees))
	for index := range h.Operations {
		if operation := &h.Operations[index]; operation.Kind.isForSharedKey() && !isShared[operation.Committee] {
			isShared[operation.Committee] = true
			committee := h.Committees[operation.Committee]
			s.SharedCommittees = append(s.SharedCommittees, SharedCommittee{operation.Committee, committee, findRelations(h.Lineage, committee)})
		}
	}
	for index := range h.Operations {
		if isShared[h.Operations[index].Committee] {
			s.SharedOperations = append(s.SharedOperations, h.Operations[index])
		}
	}
}

// equivocatorCollector builds the EquivocatorTimes of a history.
type equivocatorCollector struct {
	*History
	bySigner map[int]*EquivocatorTimes
}

func (c *equivocatorCollector) getTimes(signer int) *EquivocatorTimes {
	if c.bySigner[signer] == nil {
		c.bySigner[signer] = &EquivocatorTimes{Signer: signer}
	}
	return c.bySigner[signer]
}

func collectEquivocatorTimes(h *History) (times []EquivocatorTimes) {
	c := &equivocatorCollector{h, make(map[int]*EquivocatorTimes)}
	equivocators := make([]Members, len(h.Committees))
	for index, committee := range h.Committees {
		for member, signer := range committee.Members {
			if h.Lineage[signer].Equivocator {
				equivocators[index] |= 1 << member
			}
		}
	}
	for index := range h.Operations {
		operation := &h.Operations[index]
		for member := range (equivocators[operation.Committee] & (operation.getAccused() | operation.getEligible())).All() {
			c.addAnswer(operation, member)
		}
	}
	for _, listing := range h.Listings {
		c.addListing(listing)
	}
	for observed := range maps.Values(c.bySigner) {
		times = append(times, *observed)
	}
	slices.SortFunc(times, func(a, b EquivocatorTimes) int { return cmp.Compare(a.Signer, b.Signer) })
	return times
}

func (c *equivocatorCollector) addAnswer(operation *Operation, member int) {
	times := c.getTimes(c.Committees[operation.Committee].Members[member])
	if (operation.Quarantined | operation.EvidencePending).Has(member) {
		keepEarliest(&times.FirstAccused, operation.End)
	}
	if operation.Quarantined.Has(member) {
		keepEarliest(&times.FirstStored, operation.End)
	}
	switch {
	case !operation.getEligible().Has(member):
	case operation.IsAccepted():
		keepLatest(&times.LastAccepted, operation.Start)
	case operation.IsRefused():
		keepLatest(&times.LastRefused, operation.Start)
	}
}

func (c *equivocatorCollector) addListing(listing Listing) {
	listed, stored := make(map[string]bool), listing.IndexStored()
	for _, proof := range listing.Evidence {
		listed[string(proof.PublicKey[:])] = true
	}
	for signer, declaration := range c.Lineage {
		if !declaration.Equivocator {
			continue
		}
		times := c.getTimes(signer)
		if listed[string(declaration.PublicKey)] {
			keepEarliest(&times.FirstAccused, listing.End)
		}
		if stored[string(declaration.PublicKey)] {
			keepEarliest(&times.FirstStored, listing.End)
		} else {
			keepLatest(&times.LastOmitted, listing.Start)
		}
	}
}
