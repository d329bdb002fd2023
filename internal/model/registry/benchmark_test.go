package registry_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
)

// buildLargeLog registers population in updates of about 128 KiB.
func buildLargeLog(b *testing.B, population registrytest.Population) *registrytest.Log {
	log := registrytest.NewLog(b, 200)
	update := population.BuildUpdate(registrytest.DeriveFakeKey)
	for declarations := range slices.Chunk(update.Lineage, 2000) {
		log.Apply(&registry.Update{Lineage: declarations})
	}
	for committees := range slices.Chunk(update.Committees, 600) {
		log.Apply(&registry.Update{Committees: committees})
	}
	return log
}

func readHeapMiB() (live, scannable float64) {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(samples)
	return float64(samples[0].Value.Uint64()) / (1 << 20), float64(samples[1].Value.Uint64()) / (1 << 20)
}

// BenchmarkReplay also reports the memory of the state, and the size of the log.
func BenchmarkReplay(b *testing.B) {
	for _, signerCount := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint("signers=", signerCount), func(b *testing.B) {
			log := buildLargeLog(b, registrytest.Population{SignerCount: signerCount})
			b.ReportAllocs()
			for b.Loop() {
				replayLog(b, log, log.Size())
			}
			liveBefore, scannableBefore := readHeapMiB()
			state := replayLog(b, log, log.Size())
			live, scannable := readHeapMiB()
			runtime.KeepAlive(state)
			logBytes := 0
			for index := range log.Size() {
				logBytes += len(log.Entries[index])
			}
			b.ReportMetric(live-liveBefore, "state-MiB")
			b.ReportMetric(scannable-scannableBefore, "scannable-MiB")
			b.ReportMetric(float64(logBytes)/(1<<20), "log-MiB")
		})
	}
}

// BenchmarkAppendLateParent gives a root, and so every signer below it, a parent.
func BenchmarkAppendLateParent(b *testing.B) {
	for _, population := range registrytest.BenchmarkPopulations {
		b.Run(population.String(), func(b *testing.B) {
			log := buildLargeLog(b, population)
			for b.Loop() {
				b.StopTimer()
				parent := fmt.Sprint("vendor-", log.Size())
				signed := log.Authority.Sign(declareParent(log.Lineage().GetID(0), parent))
				b.StartTimer()
				log.AppendEntry(registry.Entry{Updates: []authority.Signed{signed}})
			}
		})
	}
}

// BenchmarkAppendRevocation revokes a root, and so every signer below it, and stores that.
func BenchmarkAppendRevocation(b *testing.B) {
	for _, population := range registrytest.BenchmarkPopulations {
		b.Run(population.String(), func(b *testing.B) {
			log := buildLargeLog(b, population)
			snapshot, signed := log.AppendSnapshot(nil), log.Authority.Sign(buildRevoke(log.Lineage().GetID(0)))
			for b.Loop() {
				b.StopTimer()
				log.State, _ = registry.LoadSnapshot(log.Genesis, snapshot)
				log.ListEpochs()
				b.StartTimer()
				log.AppendEntry(registry.Entry{Updates: []authority.Signed{signed}})
				log.CompleteBarriers()
			}
			var summarizer registry.Summarizer
			for !summarizer.ExamineNext(log.State) {
			}
			b.ReportMetric(float64(summarizer.RevokedSignerCount), "revoked-signers")
		})
	}
}

func BenchmarkCheckNewCommittee(b *testing.B) {
	for _, signerCount := range []int{20_000, 200_000} {
		b.Run(fmt.Sprint("signers=", signerCount), func(b *testing.B) {
			log := buildLargeLog(b, registrytest.Population{SignerCount: signerCount})
			update := defineCommittee("new", 0, "a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k")
			for b.Loop() {
				log.GetStatus(update)
			}
		})
	}
}

func BenchmarkNewState(b *testing.B) {
	genesis := registrytest.NewLog(b, 2).Genesis
	b.ReportAllocs()
	for b.Loop() {
		registry.NewState(genesis)
	}
}

func BenchmarkRequestPath(b *testing.B) {
	log := buildLargeLog(b, registrytest.Population{SignerCount: 20_000})
	epoch := log.ListEpochs()[0]
	b.Run("FindEpoch", func(b *testing.B) {
		for b.Loop() {
			log.FindEpoch(epoch.Name, epoch.Number)
		}
	})
	b.Run("FindMember", func(b *testing.B) {
		for index := 0; b.Loop(); index++ {
			epoch.FindMember(&epoch.Members[index%11].PublicKey)
		}
	})
	b.Run("CachedWeight", func(b *testing.B) {
		for b.Loop() {
			log.Signers.Resolve(epoch).SelectIndependent(1<<11 - 1)
		}
	})
}

// BenchmarkLoadSnapshot loads a year of daily epochs of 2,000 committees on 120
// groups. It also reports the size of the state, and the cost of a day's entries.
func BenchmarkLoadSnapshot(b *testing.B) {
	for _, retention := range []string{"prune", "seal", "none"} {
		for _, changesMembers := range []bool{false, true} {
			b.Run(fmt.Sprintf("retention=%s/changesMembers=%t", retention, changesMembers), func(b *testing.B) {
				const dayCount = 350
				log, random := registrytest.NewLog(b, 120), rand.New(rand.NewPCG(1, 2))
				population := registrytest.Population{SignerCount: 20_000}.BuildUpdate(registrytest.DeriveFakeKey)
				log.Apply(population)
				signers, day := population.Lineage[len(population.Lineage)-20_000:], registry.Update{Committees: population.Committees}
				start := time.Now()
				for range dayCount - 1 {
					day.Seals = nil
					for index := range day.Committees {
						committee := &day.Committees[index]
						if retention != "none" {
							day.Seals = append(day.Seals, buildPrune(committee.Name, committee.Epoch).Seals...)
						}
						if successor := signers[random.IntN(len(signers))].ID; changesMembers && !slices.Contains(committee.Members, successor) {
							committee.Members[committee.Epoch%11] = successor
						}
						committee.Epoch++
					}
					if retention == "prune" {
						day.Prunes = day.Seals
					}
					log.AppendEntry(registry.Entry{Updates: []authority.Signed{log.Authority.Sign(&day)}})
					log.CompleteBarriers()
				}
				dayDuration := time.Since(start) / dayCount
				log.Entries = nil
				snapshot := log.AppendSnapshot(nil)
				for b.Loop() {
					if _, err := registry.LoadSnapshot(log.Genesis, snapshot); err != nil {
						b.Fatal(err)
					}
				}
				liveBefore, _ := readHeapMiB()
				state := loadSnapshot(b, log)
				live, _ := readHeapMiB()
				runtime.KeepAlive([]any{state, log, snapshot, population})
				b.ReportMetric(live-liveBefore, "state-MiB")
				b.ReportMetric(float64(len(snapshot))/(1<<20), "snapshot-MiB")
				b.ReportMetric(dayDuration.Seconds()*1000, "ms/day")
			})
		}
	}
}
