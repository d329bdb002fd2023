//go:build reproduction

package main

import (
	"crypto/sha512"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"filippo.io/edwards25519"

	"github.com/wilhaven/qcmesh/certificate"
)

// SignDigest returns a certificate with the signatures of all members.
func (p *Population) SignDigest(committee int, round uint64, digest certificate.Digest) *certificate.Certificate {
	c := &certificate.Certificate{Key: certificate.Key{Committee: p.names[committee], Epoch: 1, Round: round}, HeadDigest: digest, Signatures: make([]certificate.Signature, p.MemberCount)}
	input := certificate.AppendSignedBytes(make([]byte, 64, 512), "local", c.Key, c.HeadDigest)
	for member := range c.Signatures {
		key, signature := &p.keys[p.getSignerIndex(committee, member)], &c.Signatures[member]
		copy(input, key.prefix[:])
		hash := sha512.Sum512(input)
		var scalar edwards25519.Scalar
		scalar.SetUniformBytes(hash[:])
		copy(signature.PublicKey[:], key.prefix[32:])
		copy(signature.Signature[:], key.prefix[:32])
		copy(signature.Signature[32:], scalar.MultiplyAdd(&scalar, &key.secret, &key.nonce).Bytes())
	}
	return c
}

func submitAndWait(submit submitFunction, c *certificate.Certificate, timeout time.Duration) string {
	result := make(chan string, 1)
	submit(c, time.Now().Add(timeout), func(outcome string) { result <- outcome })
	return <-result
}

func (m *Mesh) DescribeEvidence(indexes ...int) (text string) {
	for _, index := range indexes {
		status, _ := m.FetchPage(index, "/readyz")
		text += fmt.Sprintf("node-%d: /readyz %d, %.0f pending, %.0f stored, peak %d MiB; ", index, status, m.GetMetric(index, "qcmesh_evidence_pending"), m.GetMetric(index, "qcmesh_evidence_stored"), m.GetPeakRSSMiB(index))
	}
	return text
}

func init() {
	scenarios["mass_equivocation"] = func() {
		m := openMesh(10, 5)
		m.StartAllPinned()
		go func() { // The guard keeps the mesh below 6 GiB.
			for ; ; time.Sleep(50 * time.Millisecond) {
				total := 0
				for index := range 10 {
					total += m.GetRSSMiB(index)
				}
				if total > 6144 {
					reportResult(false, "the nodes have %d MiB resident, node-5 %d MiB", total, m.GetRSSMiB(5))
				}
			}
		}()
		committeeCount := getEnvInt("SIGNER_COUNT", 20000) / 11
		p := createPopulation("c", committeeCount*11, committeeCount, 11, 7).RegisterEpoch(m, 1)
		honest := createPopulation("h", 110, 10, 11, 7).RegisterEpoch(m, 1)
		submit, other := newGoSubmitter(m.CreateGoClients("service", getEnvInt("CLIENT_COUNT", 4), true)), newGoSubmitter(m.CreateGoClients("other", 1, true))
		printLine("registered: %s", m.DescribeEvidence(0, 5))
		hasOutage := os.Getenv("OUTAGE") != ""
		if hasOutage {
			for index := range 3 {
				m.SignalNode(index, syscall.SIGSTOP)
			}
		}
		summary := new(Summary)
		printLine("other keys: %v", measureOpenLoop(other, 20, 3*time.Second, honest.NewGenerator(1), func() {
			var next atomic.Int64
			RunParallel(committeeCount, 1500, func(committee int) {
				next.Add(1)
				for round := uint64(1); round < 60; round++ {
					if hasOutage && ((&Certificate{Committee: p.names[committee], Epoch: 1, Round: round}).HashKey()%2 == 0) {
						continue
					}
					start := time.Now()
					first := submitAndWait(submit, p.SignDigest(committee, round, certificate.Digest{1}), 10*time.Second)
					summary.AddSample(time.Since(start), first+"+"+submitAndWait(submit, p.SignDigest(committee, round, certificate.Digest{2}), 10*time.Second), nil)
					return
				}
			})
		}))
		printLine("conflicts: %v\n  %s", summary, m.DescribeEvidence(4, 5, 6))
		if hasOutage {
			time.Sleep(3 * time.Second)
			m.nodes[5].StopProcess(syscall.SIGTERM)
			if os.Getenv("OUTAGE") == "empty" {
				os.RemoveAll(m.GetDataDirectory(5))
			}
			start := time.Now()
			m.StartPinned(5)
			printLine("node-5 ready: %t after %v; %s\n%s", m.WaitUntilReady(5, 30*time.Second), time.Since(start), m.DescribeEvidence(4, 5, 6), m.ReadLogTail(6, 2))
			for index := range 3 {
				m.SignalNode(index, syscall.SIGCONT)
			}
		}
		for range 15 {
			printLine("other keys: %v; %s", measureOpenLoop(other, 20, 3*time.Second, honest.NewGenerator(1), sleepSeconds(3)), m.DescribeEvidence(0, 4, 5, 6))
			if m.GetMetric(6, "qcmesh_evidence_pending") == 0 {
				break
			}
		}
		printLine("evidence list: %v", m.RunCommand("evidence", "list"))
	}
}

func init() {
	scenarios["pending_proofs"] = func() {
		m := openMesh(10, 5)
		m.StartAllPinned()
		committeeCount := getEnvInt("SIGNER_COUNT", 80000) / 11
		if isControl {
			committeeCount = 20000 / 11
		}
		p := createPopulation("c", committeeCount*11, committeeCount, 11, 7).RegisterEpoch(m, 1)
		submit := newGoSubmitter(m.CreateGoClients("service", 16, true))
		for index := range 3 {
			m.KillNode(index)
		}
		RunParallel(committeeCount, 800, func(committee int) {
			round := uint64(1)
			for (&Certificate{Committee: p.names[committee], Epoch: 1, Round: round}).HashKey()%2 == 0 { // The key must belong to group 1.
				round++
			}
			submitAndWait(submit, p.SignDigest(committee, round, certificate.Digest{1}), 30*time.Second)
			submitAndWait(submit, p.SignDigest(committee, round, certificate.Digest{2}), 30*time.Second)
		})
		time.Sleep(3 * time.Second)
		printLine("during the outage: %s", m.DescribeEvidence(4, 5))
		// waitForGroup kills the mesh as soon as it has 6 GiB resident, to protect the machine.
		waitForGroup := func(timeout time.Duration) (isReady bool) {
			var isFinished atomic.Bool
			defer isFinished.Store(true)
			go func() {
				for ; !isFinished.Load(); time.Sleep(20 * time.Millisecond) {
					totalMiB := 0
					for index := range 10 {
						totalMiB += m.GetRSSMiB(index)
					}
					if totalMiB > 6144 {
						reportResult(false, "group 0 is not ready, and its surviving nodes have %d and %d MiB resident", m.GetRSSMiB(3), m.GetRSSMiB(4))
					}
				}
			}()
			for deadline := time.Now().Add(timeout); !isReady && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
				status, _ := m.FetchPage(0, "/readyz")
				isReady = status == 200
			}
			_, reason := m.FetchPage(0, "/readyz")
			printLine("%s(node-0: %s)", m.DescribeEvidence(0, 4), reason)
			return isReady
		}
		for index := range 3 {
			m.StartPinned(index)
		}
		if waitForGroup(40 * time.Second) {
			reportResult(true, "group 0 has recovered")
		}
		printLine("restarting every node")
		m.KillAll()
		for index := range 10 {
			m.StartPinned(index)
		}
		isReady := waitForGroup(25 * time.Second)
		reportResult(false, "group 0 is not ready 40 s after all its nodes run again with intact disks; ready after a restart of the whole mesh: %t", isReady)
	}
}
