package loadgen

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

var errNoMesh = errors.New("no mesh")

func newTestWorkload(t testing.TB, adjust func(*Config)) *Workload {
	t.Helper()
	config := DefaultConfig()
	config.Rate, config.Duration, config.WarmUp = 1000, 200*time.Millisecond, 10*time.Millisecond
	config.CommitteeCount, config.SignerCount, config.ConflictRate = 10, 60, 40
	config.SprayCount, config.SprayAt = 20, 0
	adjust(&config)
	workload, err := newWorkloadWithSecret("test", []byte("secret"), config)
	if err != nil {
		t.Fatal(err)
	}
	return workload
}

func TestHistoryDescribesTheSentCertificates(t *testing.T) {
	for _, spray := range []SprayKind{SprayConflicting, SprayForged, SprayReplayed} {
		t.Run(string(spray), func(t *testing.T) {
			t.Parallel()
			w := newTestWorkload(t, func(c *Config) { c.Spray = spray })
			signers := w.History.IndexSigners()
			err := w.SendTimed(t.Context(), time.Now(), func(call *Call) {
				defer call.Done(nil, errNoMesh)
				operation, byValidity := call.Operation, make(map[bool]history.Members)
				message := certificate.AppendSignedBytes(nil, "test", call.Certificate.Key, call.Certificate.HeadDigest)
				for _, s := range call.Certificate.Signatures {
					member := slices.Index(w.History.Committees[operation.Committee].Members, signers[s.PublicKey])
					byValidity[ed25519.Verify(s.PublicKey[:], message, s.Signature[:])] |= 1 << member
				}
				if byValidity[true] != operation.Valid || byValidity[false] != operation.Forged || operation.Start < operation.Scheduled {
					t.Errorf("operation %+v was early, or differs from the members by validity %v", operation, byValidity)
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			if report := history.Summarize([]*history.History{w.History}, nil); report.Count != 200 || report.Kinds["spray"].Count != 20 {
				t.Errorf("expected 200 new and 20 sprayed certificates:\n%s", report)
			}
		})
	}
}

func TestNewCertificatesSurviveAllEquivocations(t *testing.T) {
	for _, committeeCount := range []int{1, 150} {
		w := newTestWorkload(t, func(c *Config) { c.CommitteeCount, c.EquivocatorCommitteeCount = committeeCount, 100 })
		population := population{Population: w.History.Population}
		for _, r := range w.timed {
			honest := r.valid & population.findHonestMembers(int(w.subjects[r.subject].committee))
			if r.kind == history.KindNew && honest.Count() < threshold {
				t.Fatalf("request %+v has only the honest members %s", r, honest)
			}
		}
		committeeCounts := make([]int, len(population.Lineage))
		for _, committee := range population.Committees {
			for index, signer := range committee.Members {
				if slices.Index(committee.Members, signer) != index {
					t.Fatalf("committee %v repeats a member", committee)
				}
				if population.Lineage[signer].Equivocator {
					committeeCounts[signer]++
				}
			}
		}
		if count := slices.Max(committeeCounts); count != 101 {
			t.Errorf("an equivocator belongs to %d committees, expected its own and 100 more", count)
		}
	}
}

func TestShardsShareThePopulationAndSplitTheKeys(t *testing.T) {
	var shards []*Workload
	keys := make(map[certificate.Key]bool)
	for index := range 3 {
		w := newTestWorkload(t, func(c *Config) { c.ShardIndex, c.ShardCount, c.StartAt = index, 3, time.Unix(2e9, 0) })
		if shards = append(shards, w); !reflect.DeepEqual(w.BuildUpdate(), shards[0].BuildUpdate()) {
			t.Fatalf("shards 0 and %d have different populations", index)
		}
		for _, r := range w.timed {
			if s := w.subjects[r.subject]; r.kind == history.KindNew {
				keys[w.History.GetKey(s.committee, s.round)] = true
			}
		}
	}
	if len(keys) != 200 {
		t.Errorf("the shards use %d distinct keys for new certificates, expected 200", len(keys))
	}
}

func TestShardsShareOnlyContestedKeys(t *testing.T) {
	const shardCount = 4
	shardsByKey, contestedDigests := make(map[certificate.Key]map[int]bool), make(map[certificate.Key]history.DigestSet)
	for index := range shardCount {
		w := newTestWorkload(t, func(c *Config) { c.ShardIndex, c.ShardCount, c.StartAt = index, shardCount, time.Unix(2e9, 0) })
		for _, r := range slices.Concat(w.warmUp, w.timed, w.followUps) {
			s := w.subjects[r.subject]
			key := w.History.GetKey(s.committee, s.round)
			if shardsByKey[key] == nil {
				shardsByKey[key] = make(map[int]bool)
			}
			if shardsByKey[key][index] = true; r.kind == history.KindConflict {
				contestedDigests[key] |= s.digest.AsSet()
			}
		}
	}
	for key, shards := range shardsByKey {
		if digests := contestedDigests[key]; digests == 0 && len(shards) != 1 || digests != 0 && (digests != 0b11 || len(shards) != 2) {
			t.Errorf("shards %v use %s with contested digests %b, expected one shard, or two for two digests", shards, key, digests)
		}
	}
	if len(contestedDigests) != 8 {
		t.Errorf("%d keys are contested, expected 8", len(contestedDigests))
	}
}

func TestContestedKeysAreRecheckedAtDoublingDelays(t *testing.T) {
	w := newTestWorkload(t, func(c *Config) { c.Rate, c.Duration, c.ConflictRate, c.Spray = 1, time.Minute, 0.01, SprayConflicting })
	offsets := make(map[uint32][]time.Duration)
	for _, r := range w.timed {
		if r.kind == history.KindConflict {
			offsets[r.subject] = append(offsets[r.subject], r.offset)
		}
	}
	for subject, sent := range offsets {
		if last := sent[len(sent)-3:]; last[1]-last[0] != 6*time.Second || last[2]-last[1] != 12*time.Second {
			t.Errorf("subject %d is sent at %v, expected gaps of 6 s and 12 s at the end", subject, sent)
		}
	}
	if len(offsets) != 3 {
		t.Errorf("%d subjects are re-checked, expected a conflict's two and the spray's one", len(offsets))
	}
}

func TestSeedFixesTheScheduleButNotTheKeys(t *testing.T) {
	first, second := newTestWorkload(t, func(*Config) {}), newTestWorkload(t, func(*Config) {})
	if !slices.Equal(first.timed, second.timed) {
		t.Error("the schedules differ")
	}
	signer := first.History.Committees[0].Members[0]
	if first.History.Committees[0].Name == second.History.Committees[0].Name || first.keys[signer].publicKey == second.keys[signer].publicKey {
		t.Error("the second run reuses a committee name or a key")
	}
}

func TestGapsBetweenArrivalsAreExponential(t *testing.T) {
	const count, meanGap = 10_000, time.Millisecond
	var offsets []time.Duration
	for index := range 2 {
		w := newTestWorkload(t, func(c *Config) {
			c.Duration, c.ConflictRate, c.ShardIndex, c.ShardCount, c.StartAt = count*meanGap, 0, index, 2, time.Unix(2e9, 0)
		})
		if !slices.IsSortedFunc(w.timed, func(a, b request) int { return cmp.Compare(a.offset, b.offset) }) {
			t.Fatalf("the schedule of shard %d is not in send order", index)
		}
		for _, r := range w.timed {
			if r.kind == history.KindNew {
				offsets = append(offsets, r.offset)
			}
		}
	}
	slices.Sort(offsets)
	for _, factor := range []float64{0.1, 1, 3} {
		var longerShare float64
		for index := 1; index < count; index++ {
			if float64(offsets[index]-offsets[index-1]) > factor*float64(meanGap) {
				longerShare += 1.0 / count
			}
		}
		if expected := math.Exp(-factor); math.Abs(longerShare-expected) > 0.015 {
			t.Errorf("%.3f of the gaps exceed %v times the mean, expected %.3f", longerShare, factor, expected)
		}
	}
}

func TestValidateNamesTheSetting(t *testing.T) {
	for expected, adjust := range map[string]func(*Config){
		"rate is 0":         func(c *Config) { c.Rate = 0 },
		"signer count is 3": func(c *Config) { c.SignerCount = 3 },
		"--start-at":        func(c *Config) { c.ShardCount = 2 },
		`spray is "big"`:    func(c *Config) { c.Spray = "big" },
		"count per shard":   func(c *Config) { c.Rate, c.Duration = 1e6, time.Hour },
	} {
		config := DefaultConfig()
		adjust(&config)
		if err := config.Validate(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}
