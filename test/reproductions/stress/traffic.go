//go:build reproduction

package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
)

func measureBurst(submit submitFunction, certificates []*certificate.Certificate) string {
	summary, start := new(Summary), time.Now()
	for _, c := range certificates {
		summary.open.Add(1)
		submit(c, start.Add(30*time.Second), func(outcome string) { summary.AddSample(time.Since(start), outcome, nil); summary.open.Done() })
	}
	submitTime := time.Since(start)
	summary.open.Wait()
	return fmt.Sprintf("%v; submission took %.2f s", summary, submitTime.Seconds())
}

func createBatch(count int, create func() *certificate.Certificate) (batch []*certificate.Certificate) {
	for range count {
		batch = append(batch, create())
	}
	return batch
}

func getLiveHeapMiB() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc+statistics.StackInuse) / (1 << 20)
}

func init() {
	// burst submits 100,000 certificates at once from one Go client.
	scenarios["burst"] = func() {
		m := openMesh(getEnvInt("NODES", 5), 5)
		m.StartAllPinned()
		create := createPopulation("c", 20000, 2000, 11, 7).RegisterEpoch(m, 1).NewGenerator(1)
		other := newGoSubmitter(m.CreateGoClients("other", 1, true))
		printLine("baseline: %v", measureOpenLoop(other, 200, 30*time.Second, create, sleepSeconds(3)))
		for _, connects := range []bool{false, true} {
			submit, batch := newGoSubmitter(m.CreateGoClients(fmt.Sprint("batch", connects), 1, connects)), createBatch(100000, create)
			var same *Summary
			cpuBefore := m.GetCPUSeconds()
			unrelated := measureOpenLoop(other, 200, 30*time.Second, create, func() {
				same = measureOpenLoop(submit, 100, 30*time.Second, create, func() { printLine("burst, Connect=%v: %s", connects, measureBurst(submit, batch)) })
			})
			printLine("  same client: %v\n  other client: %v\n  mesh CPU %.1f s; node-0 %v\n  client %v", same, unrelated, m.GetCPUSeconds()-cpuBefore, readUsage(m.GetPID(0)), readUsage(os.Getpid()))
		}
	}
	// overload measures closed-loop capacity, then offers multiples of it for 8 s.
	// Each of CASES is clientCount,factor,retryCount,basePercent,recoverySeconds.
	scenarios["overload"] = func() {
		m := openMesh(5, 5)
		if cpus := strings.Fields(os.Getenv("CPU_PER_NODE")); len(cpus) == 5 {
			for index := range 5 {
				m.StartNode(index, "taskset", "-c", cpus[index])
			}
			for index := range 5 {
				m.WaitUntilReady(index, time.Minute)
			}
		} else {
			m.StartAllPinned()
		}
		create := createPopulation("c", 20000, 2000, getEnvInt("MEMBER_COUNT", 11), getEnvInt("THRESHOLD", 9)).RegisterEpoch(m, 1).NewGenerator(1)
		submit, capacity := newGoSubmitter(m.CreateGoClients("capacity", 4, true)), 0
		for range 2 {
			_, total := RunClosedLoop(5*time.Second, 512, func(done func(string)) { submit(create(), time.Now().Add(5*time.Second), done) })
			capacity = total / 5
		}
		printLine("capacity with 4 clients: %d/s", capacity)
		for _, text := range strings.Fields(os.Getenv("CASES")) {
			var clientCount, factor, retryCount, basePercent, recoverySeconds int
			fmt.Sscanf(text, "%d,%d,%d,%d,%d", &clientCount, &factor, &retryCount, &basePercent, &recoverySeconds)
			clients, timeline := m.CreateGoClients("service", clientCount, true), new(Timeline)
			submit := newGoSubmitter(clients)
			if retryCount > 0 { // a retry storm: a timeout of 250 ms, and retryCount immediate retries
				submitOnce := submit
				submit = func(c *certificate.Certificate, _ time.Time, done func(string)) {
					var startAttempt func(index int)
					startAttempt = func(index int) {
						submitOnce(c, time.Now().Add(250*time.Millisecond), func(outcome string) {
							if outcome == "quorum_met" || index == retryCount {
								done(outcome)
							} else {
								go startAttempt(index + 1)
							}
						})
					}
					startAttempt(0)
				}
			}
			submit = timeline.WrapSubmitter(submit)
			printLine("before, at %d/s: %v", capacity*basePercent/100, measureOpenLoop(submit, capacity*basePercent/100, 4*time.Second, create, sleepSeconds(4)))
			var after *Summary
			var group sync.WaitGroup
			before := readUsage(os.Getpid())
			for range 2 {
				group.Go(func() { measureOpenLoop(submit, capacity*factor/3, 4*time.Second, create, sleepSeconds(8)) })
			}
			during := measureOpenLoop(submit, capacity*factor/3, 4*time.Second, create, func() {
				time.Sleep(8 * time.Second)
				before = readUsage(os.Getpid()).SubtractCounters(before)
				group.Go(func() {
					after = measureOpenLoop(submit, capacity*basePercent/100, 4*time.Second, create, sleepSeconds(float64(recoverySeconds)))
				})
			})
			group.Wait()
			printLine("%d clients, %dx, %d retries: goodput %v\n  during (one of three generators): %v\n  after: %v\n  node-0 %v; generator %.1f cores", clientCount, factor, retryCount, timeline.Counts, during, after, readUsage(m.GetPID(0)), before.CPUSeconds/8)
			RunParallel(len(clients), 64, func(index int) { clients[index].Close() })
		}
	}
	// restart_storm kills and restarts all nodes under the load of 2,000 clients.
	scenarios["restart_storm"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		create := createPopulation("c", 20000, 2000, 11, 7).RegisterEpoch(m, 1).NewGenerator(1)
		clients := m.CreateGoClients("service", 2000, true)
		for _, rate := range []int{333, 2000} {
			timeline := new(Timeline)
			summary := measureOpenLoop(timeline.WrapSubmitter(newGoSubmitter(clients)), rate, 30*time.Second, create, func() {
				time.Sleep(3 * time.Second)
				m.KillAll()
				time.Sleep(3 * time.Second)
				printLine("ready after %v", m.StartAllPinned())
				time.Sleep(14 * time.Second)
			})
			printLine("rate %d: %v\n  goodput %v\n  node-0 %v", rate, summary, timeline.Counts, readUsage(m.GetPID(0)))
		}
	}
	// soak injects one fault per 15 s into 10 nodes, while node-9 stays paused from minute 2 to 6.
	scenarios["soak"] = func() {
		m := openMesh(10, 5)
		m.StartAllPinned()
		create := createPopulation("c", 20000, 2000, 11, 7).RegisterEpoch(m, 1).NewGenerator(1)
		submit, gateway := newGoSubmitter(m.CreateGoClients("service", 200, true)), m.StartGateway()
		submitToGateway := m.NewGatewaySubmitter()
		for minute := range 10 {
			switch minute {
			case 2:
				m.SignalNode(9, syscall.SIGSTOP)
			case 6:
				m.SignalNode(9, syscall.SIGCONT)
			}
			var throughGateway *Summary
			direct := measureOpenLoop(submit, 600, 10*time.Second, create, func() {
				throughGateway = measureOpenLoop(submitToGateway, 66, 10*time.Second, create, func() {
					for fault := range 4 {
						index := []int{2, 3, 4, 7, 8}[rand.IntN(5)]
						if fault%2 == 0 {
							m.KillNode(index)
							time.Sleep(4 * time.Second)
							m.StartPinned(index)
							time.Sleep(11 * time.Second)
						} else {
							m.SignalNode(index, syscall.SIGSTOP)
							time.Sleep(11 * time.Second)
							m.SignalNode(index, syscall.SIGCONT)
							time.Sleep(4 * time.Second)
						}
					}
				})
			})
			text := ""
			for _, index := range []int{0, 5, 9} {
				usage, goroutineCount := readUsage(m.GetPID(index)), -1.0
				if index != 9 || minute < 2 || minute >= 6 {
					goroutineCount = m.GetMetric(index, "go_goroutines")
				}
				text += fmt.Sprintf("node-%d %d MiB %d fds %.0f goroutines; ", index, usage.RSSMiB, usage.DescriptorCount, goroutineCount)
			}
			printLine("minute %d: %v; gateway %v\n  %sgateway %d MiB %d fds; clients %.1f MiB heap %d fds %d goroutines", minute, direct, throughGateway, text, gateway.ReadUsage().RSSMiB, gateway.ReadUsage().DescriptorCount, getLiveHeapMiB(), readUsage(os.Getpid()).DescriptorCount, runtime.NumGoroutine())
		}
		printLine("%s", m.RunCommand("status").Output)
	}
	// many_groups measures one Go client on NODES nodes, also while one owner of every group is paused.
	scenarios["many_groups"] = func() {
		m := openMesh(getEnvInt("NODES", 600), 5)
		printLine("start: %v", m.StartAllPinned())
		p := createPopulation("c", getEnvInt("SIGNER_COUNT", 220), 2000, 11, 7).RegisterEpoch(m, 1)
		create, heapBefore := p.NewGenerator(1), getLiveHeapMiB()
		time.Sleep(3 * time.Second)
		clients, start := m.CreateGoClients("service", 1, false), time.Now()
		printLine("Connect: %v after %v", clients[0].Connect(context.Background()), time.Since(start))
		submit, gateway := newGoSubmitter(clients), m.StartGateway()
		measure := func(name string, rate int, seconds float64) {
			before, meshBefore := readUsage(os.Getpid()), m.GetCPUSeconds()
			summary := measureOpenLoop(submit, rate, 10*time.Second, create, sleepSeconds(seconds))
			after, text, count := readUsage(os.Getpid()).SubtractCounters(before), summary.String(), len(summary.Latencies)
			printLine("%s at %d/s: %v; client %.0f us/call, +%.1f MiB heap, %d fds, %d goroutines; mesh %.1f cores", name, rate, text, after.CPUSeconds*1e6/float64(count), getLiveHeapMiB()-heapBefore, after.DescriptorCount, runtime.NumGoroutine(), (m.GetCPUSeconds()-meshBefore)/seconds)
		}
		measure("warm-up", 1000, 8)
		measure("healthy", 1000, 8)
		printLine("gateway: %v; %v", measureOpenLoop(m.NewGatewaySubmitter(), 1000, 5*time.Second, create, sleepSeconds(5)), gateway.ReadUsage())
		create = func() *certificate.Certificate { return p.SignRound(0, 1, lastRound.Add(1)) }
		measure("one committee", 1000, 5)
		create = p.NewGenerator(1)
		printLine("burst: %s", measureBurst(submit, createBatch(100000, create)))
		measure("after the burst", 1000, 5)
		for index := 4; index < m.NodeCount; index += 5 {
			m.SignalNode(index, syscall.SIGSTOP)
		}
		for range 3 {
			measure("one owner per group paused", 1000, 13)
		}
		for index := 4; index < m.NodeCount; index += 5 {
			m.SignalNode(index, syscall.SIGCONT)
		}
		measure("resumed", 1000, 8)
	}
}
