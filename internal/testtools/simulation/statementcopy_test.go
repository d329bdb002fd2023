package simulation

import (
	"slices"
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

func TestCopiedStatementsOverwriteNoEntryOfAnIntactDisk(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.runFor(longWait)
		s.fillStatementLogs()
		s.nodes[0].crash()
		s.requireReason(s.nodes[1].getProcess().submit(certificateX), certificate.ReasonSealed)
		s.runFor(longWait)
		s.nodes[0].start()
		s.waitUntilSettled()
		s.runFor(longWait)
		var count savedCertificateCount
		s.nodes[0].getProcess().verifier.Load(storage.Key{Space: host.SpaceStatements}, &count)
		if count != fullStatementLog {
			s.t.Fatalf("%s has saved %d certificates, expected %d", s.nodes[0].id, count, fullStatementLog)
		}
	})
}

func TestCopyOfStatementsFitsASlowLink(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		const certificateCount, latency = 70, time.Second
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.runFor(longWait)
		saved := certificateX
		for range certificateCount {
			saved.key.Round++
			s.requireReason(s.drawProcess(0).submit(saved), certificate.ReasonSealed)
		}
		s.runFor(longWait)
		s.nodes[0].crash()
		s.nodes[0].start()
		for range 5 {
			requests := s.holdPackets(hasType[*wire.Statements])
			s.runFor(latency)
			for _, p := range requests.held {
				if count := len(p.message.(*wire.Statements).Certificates); count > 2 {
					s.t.Fatalf("a request has %d certificates at a latency of %s, expected at most 2", count, latency)
				}
			}
			s.network.removeFilter(requests)
			s.waitForRecovery(s.nodes[0])
		}
	})
}

func TestKnownIssueRefillsOutrunTheCopyOfStatements(t *testing.T) {
	runScenario(t, 3, 1, func(s *scenario) {
		s.applyUpdate(buildPruneUpdate(registry.AllRounds))
		s.runFor(longWait)
		s.requireReason(s.drawProcess(0).submit(certificateX), certificate.ReasonSealed)
		loss := s.dropPackets(hasType[*wire.Statements])
		s.refillSequentially(slices.Repeat([]image{emptyImage}, len(s.nodes)), s.nodes...)
		s.network.removeFilter(loss)
		s.runFor(longWait)
		s.requireReason(s.drawProcess(0).submit(certificateY), certificate.ReasonSealed)
		s.runFor(longWait)
		expectKnownIssue(len(s.drawProcess(0).verifier.Registry.ListEvidence()) == 0)
	})
}
