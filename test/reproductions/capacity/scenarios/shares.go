//go:build reproduction

package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"

	meshclient "github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// IssueIdentities issues what `qcmesh identity issue` does, without a process per identity.
func (m *Mesh) IssueIdentities(prefix string, count int) []*tls.Config {
	authority, err := ca.Load(m.Directory + "/admin")
	checkError(err)
	configs := make([]*tls.Config, count)
	RunParallel(count, 4, func(index int) {
		issued, err := authority.NewCredentials(credentials.Identity{Role: credentials.RoleClient, Name: fmt.Sprint(prefix, "-", index)})
		checkError(err)
		configs[index] = issued.ClientConfig()
	})
	return configs
}

func describeError(err error) string {
	if err == nil {
		return "ok"
	}
	return connect.CodeOf(err).String()
}

func init() {
	scenarios["read_wakeup"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		createPopulation("c", 2200, 2000, 11, 7).RegisterEpoch(m, 1)
		count := getEnvInt("CLIENT_COUNT", 100)
		identities, services := m.IssueIdentities("service", count), make([]verifierService, count)
		for index := range services {
			if isControl {
				identities[index] = identities[0]
			}
			services[index] = m.NewService(NewHTTPClient(identities[index], true), 0)
			_, err := services[index].GetStatus(context.Background(), new(qcmeshv1.GetStatusRequest))
			checkError(err)
		}
		for burst := 1; burst <= 5; burst++ {
			summary, cpuBefore := new(Summary), readUsage(m.GetPID(0))
			var lastError atomic.Value
			RunParallel(count, count, func(index int) {
				start := time.Now()
				_, err := services[index].GetTopology(context.Background(), &qcmeshv1.GetTopologyRequest{CurrentOnly: true})
				summary.AddSample(time.Since(start), describeError(err), nil)
				if err != nil {
					lastError.Store(err.Error())
				}
			})
			printLine("burst %d: %v; node-0 used %.2f s of CPU; %v", burst, summary, readUsage(m.GetPID(0)).SubtractCounters(cpuBefore).CPUSeconds, lastError.Load())
			if summary.Reasons["ok"] < count {
				reportResult(false, "%d of %d single GetTopology calls failed after %.1f s at an idle verifier", count-summary.Reasons["ok"], count, summary.GetQuantileMs(1)/1000)
			}
		}
		reportResult(true, "every call succeeded")
	}
	scenarios["many_watchers"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		count, nodeCount := getEnvInt("CLIENT_COUNT", 2000), getEnvInt("WATCHED_NODES", 5)
		if isControl {
			count = 250
		}
		identities, summary, start := m.IssueIdentities("service", count), new(Summary), time.Now()
		ctx, cancel := context.WithCancel(context.Background())
		var watchers sync.WaitGroup
		for index := range count {
			time.Sleep(2 * time.Millisecond)
			watchers.Go(func() {
				stream, err := m.NewService(NewHTTPClient(identities[index], true), index%nodeCount).WatchEvidence(ctx, new(qcmeshv1.WatchEvidenceRequest))
				for err == nil && stream.Receive() {
				}
				if err == nil {
					err = stream.Err()
				}
				summary.AddSample(time.Since(start), describeError(err), nil)
			})
		}
		if pause := getEnvInt("PAUSE_MS", 0); pause > 0 {
			time.Sleep(time.Second)
			m.SignalNode(0, syscall.SIGSTOP)
			time.Sleep(time.Duration(pause) * time.Millisecond)
			m.SignalNode(0, syscall.SIGCONT)
		}
		time.Sleep(18 * time.Second)
		printLine("node-0 %v", readUsage(m.GetPID(0)))
		cancel()
		watchers.Wait()
		reportResult(summary.Reasons["canceled"] == count, "ends of the streams: %v", summary)
	}
	scenarios["idle_connections"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		p := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1)
		count, instanceCount := 2000, 3
		if isControl {
			instanceCount = 2
		}
		identities, services := m.IssueIdentities("service", count), make([]verifierService, count*instanceCount)
		for index := range services {
			services[index] = m.NewService(NewHTTPClient(identities[index/instanceCount], true), 0)
		}
		var summary *Summary
		for pass := 1; pass <= 3; pass++ {
			summary = new(Summary)
			var firstError sync.Once
			RunParallel(len(services), 2, func(index int) {
				start := time.Now()
				ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
				defer cancel()
				_, err := services[index].Verify(ctx, &qcmeshv1.VerifyRequest{Certificate: createMessages(p, 1)[0]})
				summary.AddSample(time.Since(start), describeError(err), nil)
				if err != nil {
					firstError.Do(func() { printLine("  first error, of connection %d: %v", index, err) })
				}
			})
			printLine("pass %d, two calls at a time: %v; %.0f connections, %.0f of %.0f buffer bytes; %v", pass, summary, m.GetMetric(0, "qcmesh_client_connections"),
				m.GetMetric(0, `qcmesh_limit_used{resource="memory_bytes"}`), m.GetMetric(0, `qcmesh_limit_capacity{resource="memory_bytes"}`), readUsage(m.GetPID(0)))
		}
		status, _ := m.FetchPage(0, "/readyz")
		printLine("/readyz: %d; qcmesh status:\n%s", status, m.RunCommand("status", "--timeout", "3s").Output)
		reportResult(summary.Reasons["ok"] >= len(services)/2, "%d of %d calls succeed at an idle verifier", summary.Reasons["ok"], len(services))
	}
	scenarios["duplicate_connections"] = func() {
		m := openMesh(5, 5)
		m.StartAllPinned()
		create := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1).NewGenerator(1)
		config, err := meshclient.LoadConfig(m.Directory + "/client")
		checkError(err)
		client, err := meshclient.New(config)
		checkError(err)
		if isControl { // The measured client makes no first lookup of its own.
			checkError(client.Connect(context.Background()))
			client.Close()
			client = client.WithIdentity(config.TLS)
		}
		printLine("%v", measureOpenLoop(newGoSubmitter([]*meshclient.Client{client}), 20, 5*time.Second, create, sleepSeconds(20)))
		count := int(m.sumMetrics()["qcmesh_client_connections"])
		reportResult(count <= 5, "after 20 s, one Go client has %d connections to 5 verifiers", count)
	}
	scenarios["peer_lockout"] = func() {
		m := openMesh(5, 5)
		descriptorLimit := getEnvInt("DESCRIPTOR_LIMIT", 1024)
		startNode := func(index int) { m.StartPinned(index, "prlimit", fmt.Sprint("--nofile=", descriptorLimit)) }
		for index := range 5 {
			startNode(index)
		}
		for index := range 5 {
			if !m.WaitUntilReady(index, time.Minute) {
				checkError(fmt.Errorf("node-%d is not ready", index))
			}
		}
		create, count := createPopulation("c", 220, 20, 11, 7).RegisterEpoch(m, 1).NewGenerator(1), descriptorLimit*3/4+32
		if isControl {
			count = descriptorLimit * 4 / 10
		}
		clients := m.CreateGoClients("service", count, true)
		submit := newGoSubmitter(clients)
		measure := func(label string, seconds float64) *Summary {
			summary := measureOpenLoop(submit, 1000, 2*time.Second, create, sleepSeconds(seconds))
			status, _ := m.FetchPage(4, "/healthz")
			printLine("%s: %v; node-4 has %d of %d descriptors, /healthz status %d", label, summary, readUsage(m.GetPID(4)).DescriptorCount, descriptorLimit, status)
			return summary
		}
		measure("before", 2)
		for index := range 3 {
			m.nodes[index].StopProcess(syscall.SIGTERM)
			startNode(index)
			measure(fmt.Sprint("after the restart of node-", index), 5)
		}
		summary := measure("later", 10)
		fmt.Println(m.ReadLogTail(0, 2))
		reportResult(summary.Reasons["quorum_met"] > len(summary.Latencies)/2, "%d of %d calls are accepted after a rolling restart of three nodes", summary.Reasons["quorum_met"], len(summary.Latencies))
	}
}
