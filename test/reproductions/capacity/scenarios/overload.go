//go:build reproduction

package main

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"
)

// sumMetrics returns each metric's sum over all nodes.
func (m *Mesh) sumMetrics() map[string]float64 {
	var mutex sync.Mutex
	sums := map[string]float64{}
	RunParallel(m.NodeCount, m.NodeCount, func(index int) {
		_, page := m.FetchPage(index, "/metrics")
		mutex.Lock()
		defer mutex.Unlock()
		for line := range strings.Lines(page) {
			name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
			value, _ := strconv.ParseFloat(text, 64)
			sums[name] += value
		}
	})
	return sums
}

func (m *Mesh) saveProfile(label string) {
	if directory := os.Getenv("PROFILE_DIRECTORY"); directory != "" {
		if response, err := NewHTTPClient(LoadIdentity(m.Directory+"/admin"), false).Get("https://" + m.GetEndpoint(0) + "/debug/pprof/profile?seconds=4"); err == nil {
			data, _ := io.ReadAll(response.Body)
			os.WriteFile(directory+"/"+label+".pprof", data, 0o644)
		}
	}
}

func init() {
	scenarios["overload_recovery"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		create := createPopulation("c", 20000, 2000, 11, 9).RegisterEpoch(m, 1).NewGenerator(1)
		submit, capacity := newGoSubmitter(m.CreateGoClients("capacity", 4, true)), 0
		for range 2 {
			_, total := RunClosedLoop(4*time.Second, 512, func(done func(string)) { submit(create(), time.Now().Add(5*time.Second), done) })
			capacity = total / 4
		}
		printLine("capacity with 4 clients: %d/s", capacity)
		submit = newGoSubmitter(m.CreateGoClients("service", getEnvInt("CLIENT_COUNT", 2000), true))
		time.Sleep(3 * time.Second)
		var phases sync.WaitGroup
		var lines []string
		var summaries []*Summary
		// runPhase returns when the phase's last call is sent, so that the next phase follows without a gap.
		runPhase := func(label string, rate int, seconds float64) {
			isSent, index := make(chan struct{}), len(lines)
			lines, summaries = append(lines, ""), append(summaries, nil)
			go m.saveProfile(label)
			phases.Go(func() {
				var before, after map[string]float64
				var scrapes sync.WaitGroup
				scrapes.Go(func() { before = m.sumMetrics() })
				summary := measureOpenLoop(submit, rate, time.Duration(getEnvInt("TIMEOUT_SECONDS", 4))*time.Second, create, func() {
					sleepSeconds(seconds)()
					scrapes.Go(func() { after = m.sumMetrics() })
					close(isSent)
				})
				scrapes.Wait()
				getRate := func(name string) float64 { return (after[name] - before[name]) / seconds }
				summaries[index], lines[index] = summary, fmt.Sprintf("%s at %d/s: %v\n  mesh per second: %.0f votes, %.0f shed, %.0f declined, %.0f peer messages, %.2f CPU s; %.0f connections", label, rate, summary,
					getRate(`qcmesh_votes_total{reason="quorum_met"}`), getRate(`qcmesh_votes_total{reason="overloaded"}`), getRate("qcmesh_votes_declined_total"), getRate("qcmesh_peer_messages_sent_total"), getRate("process_cpu_seconds_total"), after["qcmesh_client_connections"])
			})
			<-isSent
		}
		lines, summaries = make([]string, 0, 64), make([]*Summary, 0, 64)
		// The base rate is a share of the highest rate at which these clients have a p99 below 250 ms.
		sustained := capacity / 3
		for next := sustained; next < 2*capacity && measureOpenLoop(submit, next, time.Second, create, sleepSeconds(2)).GetQuantileMs(.99) < 250; next = next * 112 / 100 {
			sustained = next
		}
		time.Sleep(4 * time.Second)
		rate := sustained * getEnvInt("BASE_PERCENT", 90) / 100
		capacity = max(capacity, sustained)
		printLine("sustained rate: %d/s", sustained)
		runPhase("before-1", rate, 5)
		runPhase("before-2", rate, 5)
		if isControl {
			runPhase("control", rate, 8)
		} else {
			runPhase("overload", 3*capacity, 8)
		}
		for index := range getEnvInt("PHASE_COUNT", 5) {
			runPhase(fmt.Sprint("after-", 5*index), rate, 5)
		}
		phases.Wait()
		fmt.Println(strings.Join(lines, "\n"))
		getHeldPercent := func(s *Summary) int { return 100 - 100*s.Reasons["quorum_met"]/len(s.Latencies) }
		if getHeldPercent(summaries[1]) > 1 {
			checkError(fmt.Errorf("the mesh does not sustain %d/s before the overload; lower BASE_PERCENT", rate))
		}
		late := summaries[6]
		reportResult(getHeldPercent(late) <= 1, "15 to 20 s after the load returned to %d/s, %d%% of the calls are held, and p50 is %.0f ms against %.0f ms before", rate, getHeldPercent(late), late.GetQuantileMs(.5), summaries[1].GetQuantileMs(.5))
	}
}
