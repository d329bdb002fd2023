package simulation

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// savedCertificateCount counts the certificates without a record that an owner has saved, including overwritten ones.
type savedCertificateCount uint64

const fullStatementLog savedCertificateCount = 8192

func (count *savedCertificateCount) Code(c *codec.Coder) { codec.Uint(c, count) }

// fillStatementLogs sets only the counts, because a simulated store is too small for the entries.
func (s *scenario) fillStatementLogs() {
	for _, p := range listProcesses(s.nodes) {
		p.runEvent(func() { p.verifier.Put(storage.Key{Space: host.SpaceStatements}, 0, new(fullStatementLog)) })
	}
	s.runFor(longWait)
	s.restartGroup(0)
}

func (s *scenario) refillSequentially(disks []image, nodes ...*node) {
	for slot, n := range nodes {
		n.crash()
		n.replaceData(disks[slot])
		n.start()
		s.waitForRecovery(n)
		s.runFor(longWait)
	}
}

func TestStatementsWithoutARecordOutliveTheRefillOfEveryOwner(t *testing.T) {
	for name, test := range map[string]struct{ isLogFull, isDiskEmpty bool }{
		"empty disks": {isDiskEmpty: true}, "old disks": {}, "old disks with full logs": {isLogFull: true},
	} {
		t.Run(name, func(t *testing.T) {
			const certificateCount = 70 // exceeds one request
			runScenario(t, 3, 1, func(s *scenario) {
				s.applyUpdate(buildPruneUpdate(registry.AllRounds))
				s.runFor(longWait)
				if test.isLogFull {
					s.fillStatementLogs()
				}
				disks := s.backUpMesh().disks
				if test.isDiskEmpty {
					disks = slices.Repeat([]image{emptyImage}, len(s.nodes))
				}
				first, second := certificateX, certificateY
				for range certificateCount {
					first.key.Round++
					s.requireReason(s.drawProcess(0).submit(first), certificate.ReasonSealed)
				}
				s.runFor(longWait)
				s.refillSequentially(disks, s.nodes...)
				s.restartGroup(0)
				second.key = first.key
				s.requireReason(s.drawProcess(0).submit(second), certificate.ReasonSealed)
				s.expectQuarantined(first.valid & second.valid)
			})
		})
	}
}

func TestCopyOfStatementsFitsASlowLink(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		const certificateCount, latency, maxPageLength, maxPageCount = 150, time.Second, 256, 12
		const maxResentLength = 16 // about two certificates
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.runFor(longWait)
		saved := certificateX
		for range certificateCount {
			saved.key.Round++
			s.requireReason(s.drawProcess(0).submit(saved), certificate.ReasonSealed)
		}
		s.runFor(longWait)
		s.nodes[0].restartFrom(emptyImage)
		sendCounts := map[wire.RequestID]int{}
		for deadline := s.now + maxPageCount*latency; !s.nodes[0].getProcess().verifier.Active; {
			if s.now >= deadline {
				s.t.Fatalf("%s still recovers after %d round trips", s.nodes[0].id, maxPageCount)
			}
			pages := s.holdPackets(hasType[*wire.StatementScanReply])
			s.runFor(latency)
			for _, p := range pages.held {
				page := p.message.(*wire.StatementScanReply)
				if count := countStatements(page); count > maxPageLength {
					s.t.Fatalf("a page has %d statements at a latency of %s, expected at most %d", count, latency, maxPageLength)
				}
				if sendCounts[page.ID]++; sendCounts[page.ID] > 1 && countStatements(page) > maxResentLength {
					s.t.Fatalf("%s has sent %d statements twice, expected at most %d", p.from, countStatements(page), maxResentLength)
				}
			}
			s.network.removeFilter(pages)
		}
		if minCount := certificateCount * certificateX.valid.Count() / maxPageLength; len(sendCounts) <= minCount {
			s.t.Fatalf("the copy had %d pages, expected over %d", len(sendCounts), minCount)
		}
	})
}

func countStatements(page *wire.StatementScanReply) (count int) {
	for _, saved := range page.Certificates {
		count += len(saved.Signatures)
	}
	return count
}

func TestRestartWithAllStatementsCopiesNone(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.runFor(longWait)
		s.requireReason(s.drawProcess(0).submit(certificateX), certificate.ReasonSealed)
		s.runFor(longWait)
		s.dropPackets(hasType[*wire.StatementScanReply], func(p *packet) bool { return countStatements(p.message.(*wire.StatementScanReply)) > 0 })
		s.nodes[0].restartProcess()
		s.waitForRecovery(s.nodes[0])
	})
}

// Each disk is emptied as soon as the previous node is active, and no active node receives statements.
func TestRefillsCannotOutrunTheCopyOfStatements(t *testing.T) {
	for _, replicas := range []int{3, 6} {
		t.Run(strconv.Itoa(replicas), func(t *testing.T) {
			runScenario(t, replicas, 1, func(s *scenario) {
				s.applyUpdate(buildPruneUpdate(registry.AllRounds))
				s.runFor(longWait)
				s.requireReason(s.drawProcess(0).submit(certificateX), certificate.ReasonSealed)
				s.dropPackets(hasType[*wire.Statements])
				s.dropPackets(hasType[*wire.StatementEnd])
				for _, n := range s.nodes {
					lostPages := s.dropPackets(hasType[*wire.StatementScanReply])
					n.restartFrom(emptyImage)
					s.runFor(3 * longWait)
					if !n.getProcess().verifier.Active {
						s.network.removeFilter(lostPages)
					}
					s.waitForRecovery(n)
				}
				s.requireReason(s.drawProcess(0).submit(certificateY), certificate.ReasonSealed)
				s.runFor(longWait)
				s.requireEvidence(certificateX.valid & certificateY.valid)
			})
		})
	}
}

// requireEvidence is expectQuarantined, but reports a missing proof as a violation.
func (s *scenario) requireEvidence(expected signerSet) {
	s.waitUntilSettled()
	if count := len(s.checker.log.Signers.ListEvidence()); count < expected.Count() {
		reportViolation("evidence", "the registry log has %d proofs, expected %d", count, expected.Count())
	}
	s.expectQuarantined(expected)
}

// Signer 0 is registered while group 1 is cut off, and then signs two digests for a key of that group.
func TestConflictOfASignerThatALaggingGroupDoesNotKnowBecomesEvidence(t *testing.T) {
	for name, test := range map[string]struct{ isDirect, isRefilled bool }{"coordinated": {}, "direct": {isDirect: true}, "refilled": {isRefilled: true}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 6, 2, func(s *scenario) {
				client, owners, outsider := s.addConnectedService(serviceConfig{}), s.getOwners(1), selectSigners(0, 0)
				partition := s.isolateNodes(owners...)
				s.applyAtFirstOwner(buildCommitteeUpdate(registry.Committee{Name: "other", Epoch: 1, Threshold: 1}, outsider))
				first := s.moveToGroup(s.moveToUnusedRound(certificateX), 1)
				first.valid = outsider
				second := first
				second.digest = certificateY.digest
				forged := first
				forged.valid, forged.forged = 0, outsider
				for _, submitted := range []submission{forged, first, second} {
					if test.isDirect {
						s.requireReason(client.submit(submitted), certificate.ReasonBelowThreshold)
					} else {
						s.requireReason(owners[0].getProcess().submit(submitted), certificate.ReasonBelowThreshold)
					}
				}
				if test.isRefilled {
					s.refillSequentially(slices.Repeat([]image{emptyImage}, len(owners)), owners...)
				}
				s.network.removeFilter(partition)
				s.runFor(5 * longWait)
				s.requireEvidence(outsider)
			})
		})
	}
}
