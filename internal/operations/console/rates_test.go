package console

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestRatesOmitNodesThatRestartedOrDidNotAnswer(t *testing.T) {
	start := time.Now()
	newCounters := func(bootID uint64, seconds int, acceptCount, holdCount uint64) reports.Counters {
		reasons := []*qcmeshv1.ReasonCount{{Reason: qcmeshv1.Reason_REASON_QUORUM_MET, Verdict: qcmeshv1.Verdict_VERDICT_ACCEPT, VoteCount: acceptCount}}
		if holdCount > 0 {
			reasons = append(reasons, &qcmeshv1.ReasonCount{Reason: qcmeshv1.Reason_REASON_NO_MAJORITY, Verdict: qcmeshv1.Verdict_VERDICT_HOLD, VerdictCount: holdCount})
		}
		return reports.Counters{BootID: bootID, ReceivedAt: start.Add(time.Duration(seconds) * time.Second), Reasons: reasons}
	}
	status := newSurvey(start, 0).Status
	first := newMeshSnapshot(nil, &reports.Survey{Status: status, Counters: map[string]reports.Counters{
		"node-6": newCounters(1, 0, 100, 0), "node-7": newCounters(1, 0, 100, 2), "node-12": newCounters(1, 0, 100, 0),
		"node-18": newCounters(1, 0, 100, 0), "node-24": newCounters(1, 0, 100, 0),
	}}, start)
	require.Equal(t, "first total", first.Total, nil)
	second := newMeshSnapshot(first, &reports.Survey{Status: status, Counters: map[string]reports.Counters{
		"node-6": newCounters(1, 2, 120, 6), "node-7": newCounters(1, 4, 120, 6), "node-12": newCounters(2, 2, 5000, 0),
		"node-18": newCounters(1, 2, 3, 0), "node-30": newCounters(1, 2, 5000, 0),
	}}, start.Add(4*time.Second))
	expected := &rates{Votes: verdictRates{Accept: 15}, Verdicts: verdictRates{Hold: 4}}
	require.Equal(t, "total", second.Total, expected)
	require.Equal(t, "group rates", second.GroupRates, map[topology.GroupID]*rates{1: expected})
	require.Equal(t, "holds", second.Holds, []*holdRate{{Reason: "no_majority", Verdicts: 4, Groups: []topology.GroupID{1}}})

	outage := newMeshSnapshot(second, &reports.Survey{Status: status}, start.Add(historyDuration))
	require.Equal(t, "history during an outage", outage.History, []sample{{second.UpdatedAt, *expected}})
	require.Equal(t, "expired history", newMeshSnapshot(outage, outage.survey, start.Add(2*historyDuration)).History, []sample{})
}
