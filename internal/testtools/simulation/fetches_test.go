package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// refillRecordCount is more than the first two fetches of a copy have.
	refillRecordCount = 300
	// copyTimeoutWait exceeds the timeout of a copy's request.
	copyTimeoutWait = 4 * time.Second
)

// runTwoFetchScenario refills a node with records that only one peer has, once
// for each of the first two open fetches. injectFault gets a predicate for the
// replies to that fetch, and runs before the peer has received either request.
func runTwoFetchScenario(t *testing.T, injectFault func(s *scenario, matchesReply predicate)) {
	runScenario(t, 3, 1, func(s *scenario) {
		a, b, c := s.nodes[0], s.nodes[1], s.nodes[2]
		s.confineRecords(c)
		for x := certificateX; x.key.Round < scenarioKey.Round+refillRecordCount; x.key.Round++ {
			s.expectVerdict(a.getProcess().submit(x), certificate.VerdictAccept)
		}
		for index := range 2 {
			fetches := s.holdPackets(hasType[*wire.Fetch], matchSender(b))
			b.restartFrom(emptyImage)
			if s.runFor(shortWait); len(fetches.held) != 2 {
				s.t.Fatalf("%s has %d open fetches, expected 2", b.id, len(fetches.held))
			}
			id := fetches.held[index].message.(*wire.Fetch).ID
			s.network.removeFilter(fetches)
			injectFault(s, func(p *packet) bool {
				reply, isReply := p.message.(*wire.FetchReply)
				return isReply && reply.ID == id
			})
			s.waitForRecovery(b)
		}
		s.isolateNodes(a)
		s.expectRefusalOfY(c.getProcess())
	})
}

// All later fetches are joined before the copy times out.
func TestCopyResumesAtLostFetch(t *testing.T) {
	runTwoFetchScenario(t, func(s *scenario, matchesReply predicate) {
		s.dropPackets(matchesReply)
		s.runFor(copyTimeoutWait)
	})
}

// One fetch is answered after all later ones, once for each time that it was sent.
func TestCopyWaitsForReorderedFetchReply(t *testing.T) {
	runTwoFetchScenario(t, func(s *scenario, matchesReply predicate) {
		replies := s.holdPackets(matchesReply)
		s.runFor(longWait)
		s.releasePackets(replies)
	})
}

// A fetch names positions. The silent owner has written a registry entry at the position that it had listed for X.
func TestFetchFromASilentOwnerStopsNoPeer(t *testing.T) {
	runScenario(t, 6, 1, func(s *scenario) {
		silent, lagging := s.nodes[4], s.nodes[5]
		snapshot := s.takeIdleSnapshots(silent)[0]
		s.dropPackets(hasType[*wire.Merge], matchReceiver(lagging))
		s.dropPackets(hasType[*wire.Report], func(p *packet) bool { return p.from.node != silent })
		s.dropPackets(hasType[*wire.WitnessReply])
		fetches := s.holdPackets(hasType[*wire.Fetch], matchSender(lagging))
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateX), certificate.VerdictAccept)
		s.waitUntilHeld(fetches)
		snapshot.resumeProcess(resumption{})
		s.proposeValue(s.nodes[0].getProcess(), "after the revert")
		// The sizes of the writes decide whether the positions coincide, so the scenario makes them.
		entry := silent.current.findRecord(storage.Key{Space: host.SpaceRegistryLog, Round: s.checker.log.Size() - 1})
		fetches.held[0].message.(*wire.Fetch).Positions[0] = entry.Position
		s.expectUndisturbed([]*process{lagging.getProcess()}, func() { s.releasePackets(fetches) })
	})
}
