package history

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

func TestSummarizeMergesShardsExactly(t *testing.T) {
	shards := []*History{newHistory(), newHistory()}
	shards[0].ShardCount = 2
	shards[0].Usage = []NodeUsage{{CPUSeconds: 0.03, ResidentBytes: 10 << 20}, {CPUSeconds: 0.02, ResidentBytes: 30 << 20}}
	// Latencies of 1 to 1,000 ms, of which 1 ms is send lag. The slower half is
	// in shard 1 and group 1.
	for index := range 1000 {
		request := sendRequest(1, time.Duration(index+1), 0, low).withAcceptance(0)
		request.Scheduled, request.Group = 0, topology.GroupID(index/500)
		shards[index/500].Operations = append(shards[index/500].Operations, request.Operation)
	}
	report := Summarize(shards, []topology.NodeID{7})
	if expected := (Distribution{1000, 500, 990, 999, 1000}); report.Distribution != expected {
		t.Errorf("latency is %v, expected %v", report.Distribution, expected)
	}
	if expected := (Distribution{500, 750, 995, 1000, 1000}); report.Affected.Distribution != expected {
		t.Errorf("affected latency is %v, expected %v", report.Affected.Distribution, expected)
	}
	if expected := []Second{{0, report.Distribution, 999}, {1, Distribution{}, 1}}; !slices.Equal(report.Timeline, expected) {
		t.Errorf("timeline is %v, expected %v", report.Timeline, expected)
	}
	if report.SendLag.MaxMs != 1 || report.AchievedRate != 1000 || report.BusiestGroupOverMean != 1 {
		t.Errorf("expected a send lag of 1 ms, a rate of 1000 and even groups:\n%s", report)
	}
	expected := Usage{NodeCount: 2, CPUMicrosecondsPerCertificate: 50, MeanResidentMiB: 20, MaxResidentMiB: 30}
	if merged, partial := *report.Usage, *Summarize(shards[:1], nil).Usage; merged != expected || partial != expected {
		t.Errorf("usage is %v, and %v from one shard, expected %v", merged, partial, expected)
	}
}

func TestReportCountsTimeoutsAndEvidenceDelay(t *testing.T) {
	heldSpray := sendRequest(0, 1, 0, low).withChange(func(s *step) { s.Kind = KindSpray })
	report, err := Check([]*History{newHistory(acceptedX, refusedY, sendRequest(0, 5000, 0, low), heldSpray)}, Options{})
	if err != nil {
		t.Fatal(err)
	}
	if report.UnresolvedCount != 1 || report.MaxMs != 5000 || report.ConflictToStored != (Distribution{3, 10, 10, 10, 10}) {
		t.Errorf("expected 1 unresolved request of 5000 ms, and 3 proofs stored after 10 ms:\n%s", report)
	}
}

func TestAffectedGroupsOfAGrownMesh(t *testing.T) {
	grown := &History{Replicas: 6, HasAddedOwner: true}
	groups := findAffectedGroups([]*History{grown}, []topology.NodeID{5, topology.GrownLayout.Owner(2, topology.GrowableReplicas)})
	if len(groups) != 2 || !groups[1] || !groups[2] {
		t.Errorf("the affected groups are %v, expected 1 and 2", groups)
	}
}
