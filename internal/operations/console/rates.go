package console

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const historyDuration = 15 * time.Minute

// verdictRates are per second.
type verdictRates struct {
	Accept float64 `json:"accept"`
	Refuse float64 `json:"refuse"`
	Hold   float64 `json:"hold"`
}

func (r *verdictRates) add(verdict certificate.Verdict, rate float64) {
	switch verdict {
	case certificate.VerdictAccept:
		r.Accept += rate
	case certificate.VerdictRefuse:
		r.Refuse += rate
	case certificate.VerdictHold:
		r.Hold += rate
	}
}

// rates keeps votes and verdicts apart: a Go client derives its verdict from several votes, and no node sees it.
type rates struct {
	Votes    verdictRates `json:"votes"`
	Verdicts verdictRates `json:"verdicts"`
}

type sample struct {
	Time time.Time `json:"time"`
	rates
}

// holdRate is one reason for holds, over all groups.
type holdRate struct {
	Reason   string             `json:"reason"`
	Votes    float64            `json:"votes"`
	Verdicts float64            `json:"verdicts"`
	Groups   []topology.GroupID `json:"groups"`
}

// meshSnapshot is immutable.
type meshSnapshot struct {
	survey    *reports.Survey
	UpdatedAt time.Time          `json:"updatedAt"`
	Status    *meshclient.Status `json:"status"`
	// Total is nil, and GroupRates lacks a group, unless one of its nodes has answered two successive surveys.
	Total      *rates                      `json:"total"`
	GroupRates map[topology.GroupID]*rates `json:"groupRates"`
	Holds      []*holdRate                 `json:"holds"`
	History    []sample                    `json:"history"`
}

// reasonRate is the rate of one node's answers with one reason.
type reasonRate struct {
	verdict         certificate.Verdict
	reason          certificate.Reason
	votes, verdicts float64
}

// computeNodeRates reports false unless both counters are of one process.
func computeNodeRates(earlier, later reports.Counters) (result []reasonRate, isKnown bool) {
	seconds := later.ReceivedAt.Sub(earlier.ReceivedAt).Seconds()
	if earlier.ReceivedAt.IsZero() || seconds <= 0 || earlier.BootID != later.BootID {
		return nil, false
	}
	for _, current := range later.Reasons {
		var previous *qcmeshv1.ReasonCount
		if index := slices.IndexFunc(earlier.Reasons, func(other *qcmeshv1.ReasonCount) bool { return other.Reason == current.Reason }); index >= 0 {
			previous = earlier.Reasons[index]
		}
		if current.VoteCount < previous.GetVoteCount() || current.VerdictCount < previous.GetVerdictCount() {
			return nil, false
		}
		result = append(result, reasonRate{
			certificate.Verdict(current.Verdict), certificate.Reason(current.Reason),
			float64(current.VoteCount-previous.GetVoteCount()) / seconds, float64(current.VerdictCount-previous.GetVerdictCount()) / seconds,
		})
	}
	return result, true
}

// newMeshSnapshot derives the rates from previous, which may be nil.
func newMeshSnapshot(previous *meshSnapshot, survey *reports.Survey, now time.Time) *meshSnapshot {
	snapshot := &meshSnapshot{survey: survey, UpdatedAt: now, Status: survey.Status, GroupRates: map[topology.GroupID]*rates{}, Holds: []*holdRate{}, History: []sample{}}
	if previous == nil {
		return snapshot
	}
	holds := map[certificate.Reason]*holdRate{}
	for _, group := range survey.Status.Groups {
		for _, node := range group.Nodes {
			nodeRates, isKnown := computeNodeRates(previous.survey.Counters[node.ID], survey.Counters[node.ID])
			if !isKnown {
				continue
			}
			snapshot.Total, snapshot.GroupRates[group.ID] = cmp.Or(snapshot.Total, new(rates)), cmp.Or(snapshot.GroupRates[group.ID], new(rates))
			for _, rate := range nodeRates {
				for _, sum := range []*rates{snapshot.Total, snapshot.GroupRates[group.ID]} {
					sum.Votes.add(rate.verdict, rate.votes)
					sum.Verdicts.add(rate.verdict, rate.verdicts)
				}
				if rate.verdict == certificate.VerdictHold && rate.votes+rate.verdicts > 0 {
					hold := cmp.Or(holds[rate.reason], &holdRate{Reason: rate.reason.String()})
					hold.Votes, hold.Verdicts, hold.Groups = hold.Votes+rate.votes, hold.Verdicts+rate.verdicts, slices.Compact(append(hold.Groups, group.ID))
					holds[rate.reason] = hold
				}
			}
		}
	}
	for _, reason := range slices.Sorted(maps.Keys(holds)) {
		snapshot.Holds = append(snapshot.Holds, holds[reason])
	}
	for _, earlier := range previous.History {
		if now.Sub(earlier.Time) <= historyDuration {
			snapshot.History = append(snapshot.History, earlier)
		}
	}
	if snapshot.Total != nil {
		snapshot.History = append(snapshot.History, sample{now, *snapshot.Total})
	}
	return snapshot
}
