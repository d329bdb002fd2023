//go:build reproduction

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func init() {
	// mixed sends every kind of request, and sprays conflicts, while nodes are stopped, killed and paused.
	// It checks for two accepted digests, refusals of honest certificates, crashes, data races and leaked shares.
	scenarios["mixed"] = func() {
		m := openMesh(10, 5)
		m.StartAllPinned()
		honest, faulty := createPopulation("h", 220, 20, 11, 7).RegisterEpoch(m, 1), createPopulation("f", 4400, 400, 11, 7).RegisterEpoch(m, 1)
		gateway := m.StartGateway()
		submitters := []submitFunction{newGoSubmitter(m.CreateGoClients("direct", 4, false)), newGoSubmitter(m.CreateGoClients("coordinated", 4, false)), m.NewGatewaySubmitter()}
		var services []verifierService
		for index, identity := range m.IssueIdentities("grpc", 10) {
			services = append(services, m.NewService(NewHTTPClient(identity, true), index))
		}
		submitters = append(submitters, func(c *certificate.Certificate, deadline time.Time, done func(string)) {
			go func() {
				ctx, cancel := context.WithDeadline(context.Background(), deadline)
				defer cancel()
				if response, err := services[rand.IntN(10)].Verify(ctx, &qcmeshv1.VerifyRequest{Certificate: convertCertificate(c), IncludeReceipt: rand.IntN(3) == 0}); err != nil {
					done("error_" + describeError(err))
				} else {
					done(describeReason(response.Reason))
				}
			}()
		})
		ctx, cancel := context.WithTimeout(context.Background(), time.Duration(getEnvInt("SECONDS_LIMIT", 50))*time.Second)
		defer cancel()
		var workers sync.WaitGroup
		var accepted sync.Map
		var violationCount, sprayCount atomic.Int64
		honestSummary, spraySummary := new(Summary), new(Summary)
		repeatWork := func(workerCount int, work func()) {
			for range workerCount {
				workers.Go(func() {
					for ; ctx.Err() == nil; time.Sleep(2 * time.Millisecond) {
						work()
					}
				})
			}
		}
		repeatWork(64, func() {
			outcome := submitAndWait(submitters[rand.IntN(4)], honest.NewGenerator(1)(), rand.N(3*time.Second))
			honestSummary.AddSample(0, outcome, nil)
			if outcome != "quorum_met" && isFinal(outcome) {
				violationCount.Add(1)
			}
		})
		repeatWork(64, func() {
			var digest certificate.Digest
			index := sprayCount.Add(1)
			binary.BigEndian.PutUint64(digest[:], uint64(index))
			committee := int(index) / getEnvInt("SPRAY_SIZE", 50) % 400
			outcome := submitAndWait(submitters[rand.IntN(4)], faulty.SignDigest(committee, 1, digest), 3*time.Second)
			spraySummary.AddSample(0, outcome, nil)
			if outcome == "quorum_met" {
				if _, isSecond := accepted.LoadOrStore(committee, digest); isSecond {
					violationCount.Add(1)
				}
			}
		})
		repeatWork(2, func() {
			streamContext, cancel := context.WithTimeout(ctx, rand.N(300*time.Millisecond))
			defer cancel()
			runStream(streamContext, streamContext, nil, services[rand.IntN(10)], createMessages(honest, 100), rand.IntN(2) == 0)
			time.Sleep(time.Second)
		})
		repeatWork(4, func() {
			callContext, cancel := context.WithTimeout(ctx, rand.N(time.Second))
			defer cancel()
			service := services[rand.IntN(10)]
			service.GetRecord(callContext, &qcmeshv1.GetRecordRequest{Committee: faulty.names[rand.IntN(400)], Epoch: 1, Round: 1})
			service.ListEvidence(callContext, new(qcmeshv1.ListEvidenceRequest))
			service.GetTopology(callContext, new(qcmeshv1.GetTopologyRequest))
			m.FetchPage(rand.IntN(10), "/metrics")
		})
		faultCount, slowestShutdown := 0, time.Duration(0)
		for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
			index, start := []int{1, 2, 3, 4, 6, 7, 8, 9}[rand.IntN(8)], time.Now()
			if faultCount++; faultCount%3 == 0 {
				m.SignalNode(index, syscall.SIGSTOP)
				time.Sleep(2 * time.Second)
				m.SignalNode(index, syscall.SIGCONT)
				continue
			}
			m.nodes[index].StopProcess([]syscall.Signal{0, syscall.SIGTERM, syscall.SIGKILL}[faultCount%3])
			slowestShutdown = max(slowestShutdown, time.Since(start))
			m.StartPinned(index)
			m.WaitUntilReady(index, 20*time.Second)
		}
		workers.Wait()
		time.Sleep(4 * time.Second)
		for name, value := range m.sumMetrics() {
			if strings.HasPrefix(name, "qcmesh_limit_used") && value != 0 && !strings.Contains(name, "connections") && (!strings.Contains(name, "memory") || int(value)%(80<<10) != 0) {
				fmt.Println("leaked:", name, value)
				violationCount.Add(1)
			}
		}
		gateway.StopProcess(syscall.SIGTERM)
		paths, _ := filepath.Glob(m.Root + "/*.log")
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			for _, pattern := range []string{"DATA RACE", "panic", "fatal error"} {
				if offset := strings.Index(string(data), pattern); offset >= 0 {
					fmt.Printf("%s: %.2500s\n", filepath.Base(path), data[offset:])
					violationCount.Add(1)
				}
			}
		}
		printLine("honest %v\nspray %v\n%d faults; slowest shutdown %v", honestSummary.Reasons, spraySummary.Reasons, faultCount, slowestShutdown)
		reportResult(violationCount.Load() == 0, "%d violations", violationCount.Load())
	}
}
