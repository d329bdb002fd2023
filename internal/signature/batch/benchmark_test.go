package batch

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

const benchmarkKeyCount = 20_000

func generateKeys(generator *caseGenerator) []*keyPair {
	keys := make([]*keyPair, benchmarkKeyCount)
	for i := range keys {
		keys[i] = generator.generatePair(0)
	}
	return keys
}

// getWorkloads returns certificates of 8 signatures over one message of 90 to 330 bytes.
var getWorkloads = sync.OnceValue(func() map[string][]Check {
	generator := newCaseGenerator(1)
	keys := generateKeys(generator)
	zipf := rand.NewZipf(generator.Rand, 1.01, 10, benchmarkKeyCount-1)
	workloads := map[string][]Check{}
	for range 16_384 {
		message := generator.generateBytes(90 + generator.IntN(241))
		for range 8 {
			nonce := keys[generator.IntN(len(keys))]
			check := signMessage(keys[zipf.Uint64()], nonce, message)
			workloads["zipf"] = append(workloads["zipf"], check)
			check.Message = message[1:]
			workloads["forged"] = append(workloads["forged"], check)
			workloads["uniform"] = append(workloads["uniform"], signMessage(keys[generator.IntN(len(keys))], nonce, message))
		}
	}
	return workloads
})

// measureBatches reports the time per 8 signatures, and checks every result. The median leaves out
// the batches that the scheduler preempted.
func measureBatches(b *testing.B, workload string, batchSize int, verifyBatch func([]Check)) {
	checks, expected := getWorkloads()[workload], int64(batchSize)
	if workload == "forged" {
		expected = 0
	}
	var durations []time.Duration
	for index := 0; b.Loop(); index = (index + 1) % (len(checks) / batchSize) {
		batch := checks[index*batchSize:][:batchSize]
		start := time.Now()
		verifyBatch(batch)
		durations = append(durations, time.Since(start))
		if actual := countValid(batch); actual != expected {
			b.Fatalf("batch %d has %d valid signatures, expected %d", index, actual, expected)
		}
	}
	slices.Sort(durations)
	scale := 1e6 * 8 / float64(batchSize)
	b.ReportMetric(scale*b.Elapsed().Seconds()/float64(b.N), "mean-µs/certificate")
	b.ReportMetric(scale*durations[len(durations)/2].Seconds(), "median-µs/certificate")
}

func BenchmarkVerifyBatch(b *testing.B) {
	for kind := range activateEngines() {
		for _, c := range []struct {
			workload            string
			batchSize, cacheMiB int
		}{
			{"zipf", 8, 128}, {"zipf", 9, 128}, {"zipf", 32, 128}, {"zipf", 256, 128}, {"uniform", 256, 128},
			{"forged", 256, 128}, {"zipf", 256, 32}, {"zipf", 256, 0},
		} {
			b.Run(fmt.Sprintf("%s/%s/batch=%d/cache=%dMiB", kind.name, c.workload, c.batchSize, c.cacheMiB), func(b *testing.B) {
				verifier := newVerifier(c.cacheMiB<<20, kind.newEngine)
				if c.cacheMiB > 0 {
					// All engines build identical tables, so the fastest one fills the cache.
					loader := NewVerifier(0)
					loader.cache = verifier.cache
					for batch := range slices.Chunk(getWorkloads()[c.workload], maxBuildCount) {
						loader.VerifyBatch(batch)
					}
				}
				measureBatches(b, c.workload, c.batchSize, verifier.VerifyBatch)
			})
		}
	}
}

// BenchmarkVoiBatch is the reference: curve25519-voi's batch equation with every key already expanded.
func BenchmarkVoiBatch(b *testing.B) {
	keys := cache.NewVerifier(cache.NewLRUCache(benchmarkKeyCount))
	for _, check := range getWorkloads()["zipf"] {
		keys.AddPublicKey(check.PublicKey[:])
	}
	for _, batchSize := range []int{8, 256} {
		b.Run(fmt.Sprintf("voi/zipf/batch=%d", batchSize), func(b *testing.B) {
			batch := ed25519.NewBatchVerifierWithCapacity(batchSize)
			measureBatches(b, "zipf", batchSize, func(checks []Check) {
				batch.Reset()
				for _, check := range checks {
					keys.AddWithOptions(batch, check.PublicKey[:], check.Message, check.Signature[:], zip215Options)
				}
				_, results := batch.Verify(nil)
				for i, valid := range results {
					checks[i].Valid = valid
				}
			})
		})
	}
}

func BenchmarkBuildEightTables(b *testing.B) {
	check := newCaseGenerator(1).generateRegularCase()
	jobs := slices.Repeat([]job{{Check: &check, table: new(keyTable)}}, 8)
	for kind := range activateEngines() {
		b.Run(kind.name, func(b *testing.B) {
			builder := kind.newEngine()
			for b.Loop() {
				builder.buildTables(jobs)
			}
		})
	}
}
