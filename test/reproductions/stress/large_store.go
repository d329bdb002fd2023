//go:build reproduction

package main

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

const filledEpochCount = 12

// prunePendingOffset is that of the field "prune pending" in the manifest, whose layout internal/storage/doc.go has.
const prunePendingOffset = 64

func createLargePopulation() *Population {
	return createPopulation("c", 20000, 2000, getEnvInt("MEMBER_COUNT", 5), getEnvInt("THRESHOLD", 3))
}

func init() {
	// large_fill stores DECISION_COUNT decisions in 12 successive epochs of 2,000 committees.
	scenarios["large_fill"] = func() {
		replicaCount := getEnvInt("REPLICAS", 3)
		m, p := openMesh(replicaCount, replicaCount), createLargePopulation()
		m.StartAllPinned()
		perEpoch, deadline := getEnvInt("DECISION_COUNT", 24e6)/filledEpochCount, time.Now().Add(12*time.Minute)
		var failureCount atomic.Int64
		p.RegisterEpoch(m, 0)
		clients, slots := m.CreateGoClients("coordinated", 3, true), make(chan struct{}, getEnvInt("OPEN_COUNT", 3000))
		for epoch := 0; epoch < filledEpochCount && time.Now().Before(deadline); epoch++ {
			start := time.Now()
			RunParallel(perEpoch/100, 2, func(batch int) {
				for index := batch * 100; index < batch*100+100; index++ {
					c := p.SignRound(index%2000, epoch, uint64(index/2000))
					slots <- struct{}{}
					clients[batch%3].Submit(c, time.Now().Add(30*time.Second), func(result *certificate.Result, err error) {
						if err != nil || result.Verdict != certificate.VerdictAccept {
							failureCount.Add(1)
						}
						<-slots
					})
				}
			})
			printLine("epoch %d: %.0f/s, %d failures; %s", epoch, float64(perEpoch)/time.Since(start).Seconds(), failureCount.Load(), m.DescribeStore(0))
			m.ApplyRegistry(func(w io.Writer) { p.WriteEpoch(w, epoch+1) })
			os.WriteFile(fmt.Sprint(m.Root, "/superseded-", epoch), nil, 0o644)
			time.Sleep(2 * time.Second)
		}
	}
	// large_measure runs the steps named in STEPS on the store of large_fill.
	scenarios["large_measure"] = func() {
		replicaCount := getEnvInt("REPLICAS", 3)
		m, p := openMesh(replicaCount, replicaCount), createLargePopulation()
		perEpoch, last := getEnvInt("DECISION_COUNT", 24e6)/filledEpochCount, replicaCount-1
		m.EvictFiles()
		printLine("cold start: %v; %s", m.StartAllPinned(), m.DescribeStore(0))
		submit := newGoSubmitter(m.CreateGoClients("service", 8, true))
		createOld := func() *certificate.Certificate {
			return p.SignRound(1000+rand.IntN(1000), 4+rand.IntN(filledEpochCount-4), uint64(rand.IntN(perEpoch/2000)))
		}
		measure := func(name string, action func()) {
			var old *Summary
			start, before := time.Now(), readUsage(m.GetPID(0))
			fresh := measureOpenLoop(submit, 333, 10*time.Second, p.NewGenerator(filledEpochCount), func() {
				old = measureOpenLoop(submit, 50, 10*time.Second, createOld, action)
			})
			printLine("%s: %.1f s\n   new: %v\n   re-check: %v\n   node-0 delta: %v", name, time.Since(start).Seconds(), fresh, old, readUsage(m.GetPID(0)).SubtractCounters(before))
		}
		isPrunePending := func() bool {
			for index := range replicaCount {
				if data, _ := os.ReadFile(m.GetDataDirectory(index) + "/MANIFEST"); len(data) > prunePendingOffset && data[prunePendingOffset] == 1 {
					return true
				}
			}
			return false
		}
		waitForPrune := func() {
			time.Sleep(time.Second)
			for deadline := time.Now().Add(150 * time.Second); isPrunePending() && time.Now().Before(deadline); {
				time.Sleep(100 * time.Millisecond)
			}
			printLine("prune pending: %v; %s", isPrunePending(), m.DescribeStore(0))
		}
		restartNode := func(index int, timeout time.Duration) {
			start := time.Now()
			m.StartPinned(index)
			printLine("node-%d ready=%v after %.2f s; %s", index, m.WaitUntilReady(index, timeout), time.Since(start).Seconds(), m.DescribeStore(index))
		}
		measureOpenLoop(submit, 3000, 10*time.Second, p.NewGenerator(filledEpochCount), sleepSeconds(3))
		for _, step := range strings.Fields(os.Getenv("STEPS")) {
			m.EvictFiles()
			measure(step, func() {
				switch step {
				case "baseline":
					time.Sleep(10 * time.Second)
				case "scrub":
					time.Sleep(62 * time.Second)
				case "restart":
					m.KillNode(last)
					restartNode(last, time.Minute)
				case "restart_other":
					m.KillNode(1)
					restartNode(1, 200*time.Second)
				case "restart_all":
					m.KillAll()
					printLine("cold start: %v; %s", m.StartAllPinned(), m.DescribeStore(0))
				case "exposure":
					printLine("exposure: %v", m.RunCommand("evidence", "exposure", "--signer", p.Signers[p.getSignerIndex(1999, 0)].ID))
				case "prune_one":
					name := p.names[500+rand.IntN(500)]
					m.ApplyRegistry(func(w io.Writer) { WriteRange(w, "seal", name, 3); WriteRange(w, "prune", name, 3) })
					waitForPrune()
				case "retention":
					info, err := os.Stat(fmt.Sprint(m.Root, "/superseded-", getEnvInt("LAST_PRUNED_EPOCH", 0)))
					checkError(err)
					age := fmt.Sprintf("%.0fs", time.Since(info.ModTime()).Seconds()-1)
					result := m.RunCommand("registry", "prune", "--older-than", age, "--export-directory", m.Root+"/export")
					printLine("registry prune: %v\n%s%s", result, result.Output, result.Errors)
					os.RemoveAll(m.Root + "/export")
					waitForPrune()
				case "prune_quarter":
					m.ApplyRegistry(func(w io.Writer) {
						for committee := range 500 {
							WriteRange(w, "seal", p.names[committee], 1)
							WriteRange(w, "prune", p.names[committee], 1)
						}
					})
					waitForPrune()
				case "salvage": // the marker that a node writes after one checksum mismatch
					m.KillNode(last)
					checkError(os.WriteFile(m.GetDataDirectory(last)+"/CORRUPT", nil, 0o600))
					restartNode(last, 290*time.Second)
					printLine("%s", m.ReadLogTail(last, 4))
				case "refill":
					m.KillNode(last)
					checkError(os.RemoveAll(m.GetDataDirectory(last)))
					restartNode(last, 400*time.Second)
				}
			})
		}
	}
}
