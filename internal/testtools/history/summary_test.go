package history

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const testClockSkew = 50 * time.Millisecond

// newRun returns one shard per element. Committee 0 is contested, and all members of low and high may equivocate.
func newRun(shards ...[]step) (histories []*History) {
	for index, steps := range shards {
		h := newHistory(steps...)
		h.ShardIndex, h.ShardCount, h.RecordsSeals = index, len(shards), true
		for signer := range overlap.All() {
			h.Lineage[signer].Equivocator = true
		}
		for position := range h.Operations {
			if operation := &h.Operations[position]; operation.Committee == 0 {
				operation.Kind = KindConflict
			} else {
				operation.Round = uint64(position*len(shards) + index)
			}
		}
		histories = append(histories, h)
	}
	return histories
}

// summarizeShards passes each summary through the file format.
func summarizeShards(t testing.TB, histories []*History) (summaries []*Summary) {
	t.Helper()
	for _, h := range histories {
		report, err := Check([]*History{h}, Options{})
		require.NoError(t, err)
		var file bytes.Buffer
		require.NoError(t, NewSummary(h, report, nil).Write(&file))
		summary, err := ReadSummary(&file)
		require.NoError(t, err)
		summaries = append(summaries, summary)
	}
	return summaries
}

func mergeShards(t *testing.T, histories []*History, phases ...Phase) *MergedReport {
	t.Helper()
	report, err := MergeSummaries(summarizeShards(t, histories), testClockSkew, phases)
	require.NoError(t, err)
	return report
}

func listBrokenRules(findings Findings) []Rule {
	return slices.Sorted(maps.Keys(findings.ViolationsByRule))
}

func sendProbe(start time.Duration, valid Members) step {
	return sendRequest(start, start+10, 0, valid).withCommittee(otherCommittee)
}

func TestMergeFindsViolationsThatNoShardSees(t *testing.T) {
	x, y := []step{acceptedX}, []step{refusedY} // The evidence is stored at 30 ms.
	lateY := sendRequest(100, 110, 1, high)
	for name, test := range map[string]struct {
		shards   [][]step
		expected []Rule
	}{
		"equivocation handled correctly":        {shards: [][]step{x, y, {sendProbe(100, low).withRefusal(overlap)}}},
		"acceptance within the clock skew":      {shards: [][]step{x, y, {sendProbe(80, low).withAcceptance(0)}}},
		"acceptance while evidence is pending":  {shards: [][]step{x, {refusedY.withPendingEvidence()}, {sendProbe(100, low).withAcceptance(0)}}},
		"acceptance without the equivocators":   {shards: [][]step{x, y, {sendProbe(100, low|high).withAcceptance(overlap)}}},
		"two digests accepted":                  {[][]step{x, {refusedY.withAcceptance(0)}}, []Rule{RuleSingleAcceptance, RuleDurability}},
		"quarantined signer counted":            {[][]step{x, y, {sendProbe(0, low).withAcceptance(0), sendProbe(81, low).withAcceptance(0)}}, []Rule{RuleQuarantine}},
		"refusal ignores stored evidence":       {[][]step{x, y, {sendProbe(81, overlap).withRefusal(0)}}, []Rule{RuleSameVerdict}},
		"forgotten statement":                   {[][]step{{sendRequest(0, 5, 1, 1).withRefusal(0)}, {sendRequest(2, 3, 0, 1).withRefusal(0)}}, []Rule{RuleMissedEquivocation}},
		"accepted digest not listed":            {[][]step{x, {lateY.withRefusal(overlap).withListed(2)}}, []Rule{RuleMissingDigest}},
		"digest without a quorum listed":        {[][]step{x, {refusedY.withListed(1 | 4)}}, []Rule{RuleImpossibleDigest}},
		"accused before the equivocation":       {[][]step{x, {lateY.withRefusal(overlap).withListed(1)}, {sendProbe(0, low).withRefusal(overlap)}}, []Rule{RuleFalseEvidence}},
		"planned equivocator accused too early": {[][]step{x, {sendProbe(0, low).withRefusal(overlap)}}, []Rule{RuleFalseEvidence}},
		"refusal reversed": {[][]step{
			{sendRequest(0, 1, 1, high), acceptedX.withRefusal(overlap).withPendingEvidence()}, {sendRequest(100, 110, 0, low).withAcceptance(0)},
		}, []Rule{RuleReversedRefusal}},
	} {
		t.Run(name, func(t *testing.T) {
			histories := newRun(test.shards...)
			for _, h := range histories {
				assertBrokenRules(t, nil, h)
			}
			require.Equal(t, "broken rules", listBrokenRules(mergeShards(t, histories).Findings), test.expected)
		})
	}
}

func TestMergeComparesListingsWithOtherShards(t *testing.T) {
	histories := newRun([]step{acceptedX}, []step{refusedY}, nil)
	histories[2].Listings = []Listing{{100 * time.Millisecond, 110 * time.Millisecond, []ListedEvidence{newStoredProof(4), newStoredProof(5), newStoredProof(6)}}}
	require.Equal(t, "rules of a complete listing", listBrokenRules(mergeShards(t, histories).Findings), nil)

	histories[1].Operations[0].Answer = refusedY.withPendingEvidence().Answer
	histories[0].Operations = append(histories[0].Operations, sendProbe(200, low).withAcceptance(0).Operation)
	require.Equal(t, "rules after a listing", listBrokenRules(mergeShards(t, histories).Findings), []Rule{RuleQuarantine})

	histories = newRun([]step{acceptedX}, []step{refusedY}, nil)
	histories[2].Listings = []Listing{{Start: 100 * time.Millisecond, End: 110 * time.Millisecond}}
	require.Equal(t, "rules of an empty listing", listBrokenRules(mergeShards(t, histories).Findings), []Rule{RuleLostEvidence})
}

func TestEvidenceDelayBelongsToThePhaseOfItsConflict(t *testing.T) {
	conflict := sendRequest(1990, 2020, 1, high).withRefusal(overlap).withListed(1)
	report := mergeShards(t, newRun([]step{acceptedX}, []step{conflict}), Phase{"before", 0, 1}, Phase{"during", 1, 2}, Phase{"after", 2, 3})
	for index, expected := range []Distribution{{}, {3, 30, 30, 30, 30}, {}} {
		require.Equal(t, report.Phases[index+1].Name, report.Phases[index+1].ConflictToStored, expected)
	}
}

func TestEvidenceDelayAddsTheClockSkewToAnotherShardsAnswer(t *testing.T) {
	probes := func(start time.Duration) []step { return []step{sendProbe(start, low).withRefusal(overlap)} }
	report := mergeShards(t, newRun([]step{acceptedX}, append(probes(900), sendRequest(20, 30, 1, high)), probes(110)))
	require.Equal(t, "delay in ms", report.ConflictToStored.MaxMs, 120-20+50)
}

func TestMergeKeepsTheShardsOwnViolations(t *testing.T) {
	wrong := slices.Repeat([]step{sendProbe(0, low>>1).withAcceptance(0)}, maxExamplesPerRule+1)
	report := mergeShards(t, newRun(wrong, wrong))
	require.Equal(t, "violations", report.ViolationsByRule, map[Rule]int{RuleFalseAcceptance: 2 * len(wrong)})
	require.Equal(t, "counts", []int{report.ViolationCount, report.OperationCount, len(report.Violations)}, []int{2 * len(wrong), 2 * len(wrong), maxExamplesPerRule})
}

func drawStep(random *rand.Rand) step {
	start := time.Duration(random.IntN(400))
	s := sendRequest(start, start+time.Duration(random.IntN(40)), 0, low)
	if random.IntN(2) == 0 {
		s = s.withCommittee(otherCommittee)
	} else if random.IntN(2) == 0 {
		s.Digest, s.Valid = 1, high
	}
	switch random.IntN(4) {
	case 0:
		return s
	case 1:
		return s.withAcceptance(0)
	}
	if s = s.withRefusal(overlap); s.Committee == 0 {
		s = s.withListed(DigestSet(random.IntN(4)))
	}
	if random.IntN(2) == 0 {
		return s.withPendingEvidence()
	}
	return s
}

func TestMergeBreaksTheSameRulesAsTheWholeHistories(t *testing.T) {
	random, coveredRules, cleanCount := rand.New(rand.NewPCG(1, 1)), make(map[Rule]int), 0
	for range 300 {
		shards := make([][]step, 3)
		for range 2 + random.IntN(5) {
			index := random.IntN(len(shards))
			shards[index] = append(shards[index], drawStep(random))
		}
		histories := newRun(shards...)
		for _, h := range histories {
			h.Origin = h.Origin.Add(time.Duration(random.IntN(80)) * time.Millisecond)
		}
		whole, err := Check(histories, Options{ClockSkew: testClockSkew})
		require.NoError(t, err)
		merged := mergeShards(t, histories)
		rules := listBrokenRules(merged.Findings)
		if whole.ViolationsByRule[RuleSingleAcceptance] > 0 { // Some rules follow only the first accepted digest, and a shard may have the other.
			rules = slices.DeleteFunc(rules, func(rule Rule) bool { return whole.ViolationsByRule[rule] == 0 })
		}
		if !slices.Equal(rules, listBrokenRules(whole.Findings)) || merged.ConflictToStored != whole.ConflictToStored {
			t.Fatalf("the summaries of %+v give\n%s\nexpected\n%s", shards, merged, whole)
		}
		if maps.Copy(coveredRules, whole.ViolationsByRule); whole.ViolationCount == 0 {
			cleanCount++
		}
	}
	if len(coveredRules) < 7 || cleanCount < 30 {
		t.Errorf("the runs broke rules %v and %d broke none, expected at least 7 and 30", coveredRules, cleanCount)
	}
}

func assertNearDistribution(t *testing.T, name string, actual, exact Distribution) {
	t.Helper()
	isNear := func(actual, exact float64) bool { return actual >= exact && actual <= exact*1.016 }
	if actual.Count != exact.Count || actual.MaxMs != exact.MaxMs || !isNear(actual.P50Ms, exact.P50Ms) || !isNear(actual.P99Ms, exact.P99Ms) || !isNear(actual.P999Ms, exact.P999Ms) {
		t.Errorf("%s is %+v, expected at most 1.6%% above %+v", name, actual, exact)
	}
}

func TestMergedFiguresAreThoseOfTheWholeHistories(t *testing.T) {
	random, shards := rand.New(rand.NewPCG(2, 2)), make([][]step, 3)
	for index := range shards {
		for range 2000 {
			s := sendProbe(time.Duration(random.IntN(3000)), low)
			s.End, s.Group = s.Start+time.Duration(random.ExpFloat64()*float64(int(5*time.Millisecond)<<(2*index))), topology.GroupID(random.IntN(2))
			if random.IntN(50) > 0 {
				s = s.withAcceptance(0)
			}
			shards[index] = append(shards[index], s)
		}
	}
	histories := newRun(shards...)
	for _, h := range histories {
		h.Duration, h.Operations = 3*time.Second, append(h.Operations, Operation{Kind: KindSpray, Group: 1})
	}
	whole, merged := Summarize(histories, nil), mergeShards(t, histories, Phase{"middle", 1, 2})

	assertNearDistribution(t, "latency", merged.Distribution, whole.Distribution)
	assertNearDistribution(t, "latency of the affected requests", merged.Affected.Distribution, whole.Affected.Distribution)
	assertNearDistribution(t, "latency of the phase", merged.Phases[1].Distribution, whole.Timeline[1].Distribution)
	assertNearDistribution(t, "affected latency of the phase", merged.Phases[1].Affected.Distribution, whole.Affected.Timeline[1].Distribution)
	require.Equal(t, "seconds", len(merged.Timeline), len(whole.Timeline))
	for second, expected := range whole.Timeline {
		assertNearDistribution(t, "latency of a second", merged.Timeline[second].Distribution, expected.Distribution)
		require.Equal(t, "goodput", merged.Timeline[second].Goodput, expected.Goodput)
	}
	listTotals := func(r *Report) []any {
		return []any{r.AcceptedCount, r.UndecidedCount, r.UnresolvedCount, r.AchievedRate, r.BusiestGroupOverMean, r.Kinds["spray"].Count}
	}
	require.Equal(t, "totals", listTotals(&merged.Report), listTotals(whole))
	require.Equal(t, "slowest shard", merged.Phases[0].Shards.Slowest, 2)
}

func TestGroupsAreComparedOverTheWholeWindowsOfAPhase(t *testing.T) {
	send := func(group topology.GroupID, start, latency time.Duration) step {
		s := sendProbe(start, low).withAcceptance(0)
		s.End, s.Group = s.Start+latency*time.Millisecond, group
		return s
	}
	histories := newRun([]step{send(0, 1000, 9), send(0, 11_000, 2), send(2, 21_000, 7)}, []step{send(2, 1000, 1), send(2, 19_000, 3)})
	report := mergeShards(t, histories, Phase{"first", 0, 10}, Phase{"second", 1, 29}, Phase{"short", 11, 19})
	require.Equal(t, "whole run", report.Groups.P99sMs, []float64{9, 0, 7})
	require.Equal(t, "first window", report.Phases[1].Groups, Spread{MinP99Ms: 1, MedianP99Ms: 9, MaxP99Ms: 9, P99sMs: []float64{9, 0, 1}})
	require.Equal(t, "second window", report.Phases[2].Groups.P99sMs, []float64{2, 0, 3})
	require.Equal(t, "no whole window", report.Phases[3].Groups, Spread{})
}

func TestMergeReportsMissingAndRejectsUnrelatedShards(t *testing.T) {
	summaries := summarizeShards(t, newRun([]step{acceptedX}, []step{refusedY}))
	report, err := MergeSummaries(summaries[1:], testClockSkew, nil)
	require.NoError(t, err)
	require.Equal(t, "missing shards and violations", []int{report.MissingShardCount, report.ViolationCount}, []int{1, 0})

	otherRun := *summaries[1]
	otherRun.RunID = "other"
	for name, merged := range map[string][]*Summary{"none": nil, "other run": {summaries[0], &otherRun}, "same shard": {summaries[0], summaries[0]}} {
		if _, err := MergeSummaries(merged, 0, nil); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}

func TestReadSummaryRejectsEveryTruncation(t *testing.T) {
	var file bytes.Buffer
	require.NoError(t, summarizeShards(t, newRun([]step{acceptedX}))[0].Write(&file))
	for length := range file.Len() {
		if _, err := ReadSummary(bytes.NewReader(file.Bytes()[:length])); err == nil {
			t.Fatalf("%d of %d bytes were read without an error", length, file.Len())
		}
	}
}

func TestParsePhases(t *testing.T) {
	if phases, err := ParsePhases([]string{"outage:60-90"}); err != nil || !reflect.DeepEqual(phases, []Phase{{"outage", 60, 90}}) {
		t.Errorf("phases are %v with error %v, expected outage from 60 to 90", phases, err)
	}
	for _, text := range []string{"", "outage", "outage:60", "outage:60-60", "outage:-1-5", "outage:1-5s", "outage:0-999999"} {
		if _, err := ParsePhases([]string{text}); err == nil {
			t.Errorf("%q: expected an error", text)
		}
	}
}

func FuzzMergeSummary(f *testing.F) {
	content, err := json.Marshal(summarizeShards(f, newRun([]step{acceptedX, refusedY, sendProbe(100, low).withRefusal(overlap)}))[0])
	require.NoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) {
		if summary, err := decodeSummary(content); err == nil {
			if report, err := MergeSummaries([]*Summary{summary}, 0, nil); err == nil && report.String() == "" {
				t.Error("the report is empty")
			}
		}
	})
}
