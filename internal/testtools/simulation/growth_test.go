package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func (s *scenario) growGroups() {
	s.driveGrowth(pollInterval)
	s.runUntil(s.checkGrowthComplete)
	s.growth.mayDecideWithThree = false
}

// askWithFiveOwners asks only owners, with a client that has not heard of the growth.
func (s *scenario) askWithFiveOwners(client *service, submitted submission, owners ...*node) *certificate.Result {
	client.addCut(cut{nodes: slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return slices.Contains(owners, n) })})
	return s.waitForResult(client.submitOnceToFirstGroup(submitted))
}

// countAddedOwners stops the growth at the step at which every node counts six owners.
func (s *scenario) countAddedOwners() {
	s.advanceGrowth()
	for _, n := range s.nodes {
		n.getProcess().installAddressBook(s.signAddressBook())
	}
	s.waitUntilSettled()
}

// runWithEachGrowth runs a scenario during and after the growth. Only the second has recoveries, which fence every earlier memory.
func runWithEachGrowth(t *testing.T, run func(s *scenario, grow func())) {
	t.Parallel()
	t.Run("during", func(t *testing.T) { runScenario(t, 5, 1, func(s *scenario) { run(s, s.countAddedOwners) }) })
	t.Run("after", func(t *testing.T) { runScenario(t, 5, 1, func(s *scenario) { run(s, s.growGroups) }) })
}

// revertToFiveOwners has the first and the last three owners accept X after grow, and returns the first to its memory from before grow.
func (s *scenario) revertToFiveOwners(grow func()) {
	snapshot := s.nodes[0].findVoter().takeSnapshot()
	grow()
	s.acceptAt(s.nodes[0], s.nodes[3], s.nodes[4], s.nodes[5])
	s.dropPackets(hasType[*wire.AddressBook])
	s.isolateNodes(s.nodes[:3]...)
	s.bound.silent = s.nodes[0]
	snapshot.resumeProcess(resumption{})
}

func TestOwnerThatIsRevertedToFiveCoordinatesNoSecondDigest(t *testing.T) {
	runWithEachGrowth(t, func(s *scenario, grow func()) {
		s.revertToFiveOwners(grow)
		s.expectVerdict(s.nodes[0].getProcess().submit(certificateY), certificate.VerdictHold)
	})
}

func TestClientOfFiveCountsNoThreeVotesOfSix(t *testing.T) {
	runWithEachGrowth(t, func(s *scenario, grow func()) {
		client := s.addServiceWithoutLookups(5)
		s.revertToFiveOwners(grow)
		// The client has the current addresses, so only the size in the votes keeps them from counting.
		client.directory.SetNodes(s.addressBook.Version, s.listInitialAddresses())
		if result := s.askWithFiveOwners(client, certificateY, s.nodes[:3]...); result.Verdict != certificate.VerdictHold {
			s.t.Fatalf("the verdict is %+v, expected a hold", result)
		}
	})
}

// addLiarsOfFive has three initial owners of a grown group endorse everything as three of five, with their earlier certificates.
// The other three are down, so no certificate or vote reveals the growth.
func (s *scenario) addLiarsOfFive() (forgery submission) {
	s.growGroups()
	owners := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.group != s.checker.findEpoch(scenarioKey).Stripes.Locate(scenarioKey) })
	s.liars = &liars{mesh: s.mesh, nodes: owners[:3], lies: falseVotes}
	for _, n := range owners[3:] {
		n.crash()
	}
	return submission{key: scenarioKey, digest: certificateX.digest, forged: certificateX.valid}
}

func TestThreeLiarsOfSixDeceiveNoClientWithARenewedCertificate(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		forgery := s.addLiarsOfFive()
		for _, configured := range []int{0, 5, 6} {
			client := s.addService(serviceConfig{configuredReplicas: configured, seeds: s.liars.nodes})
			client.directory.GroupSize.ConfirmGrowth()
			s.expectVerdict(client.submitOnce(forgery), certificate.VerdictHold)
		}
	})
}

func TestThreeLiarsOfSixDeceiveNoForwardingVerifier(t *testing.T) {
	runScenario(t, 5, 2, func(s *scenario) {
		forgery := s.addLiarsOfFive()
		index := slices.IndexFunc(s.nodes, func(n *node) bool { return n.group != s.liars.nodes[0].group })
		s.expectVerdict(s.nodes[index].getProcess().serve(forgery, func(*call) {}), certificate.VerdictHold)
	})
}

func TestClientFollowsTheGrowthWithoutARestart(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		for _, config := range []serviceConfig{{configuredReplicas: 5}, {learnsReplicas: true}, {asksForReceipts: true}, {isCoordinated: true}} {
			s.addConnectedService(config)
		}
		clients := slices.Clone(s.services)
		s.growGroups()
		s.nodes[0].crash()
		s.nodes[1].crash()
		for _, client := range append(clients, s.addService(serviceConfig{seeds: s.nodes[2:3]})) {
			s.requireReason(client.submit(s.moveToUnusedRound(certificateX)), certificate.ReasonQuorumMet)
		}
	})
}

func TestGrowthCopiesARecordOfThreeOwnersToAllSix(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		s.acceptAt(s.nodes[:3]...) // It also stops anti-entropy.
		s.growGroups()
		s.runFor(shortWait)
		for _, n := range s.nodes {
			if len(s.checker.loadDurableRecord(n.current, scenarioKey).Marks) == 0 {
				reportViolation("mark durability", "%s lacks the record after the growth", n.id)
			}
		}
	})
}

func TestThreeOwnersThatReturnToFiveDuringTheGrowthHold(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		reverted, images := s.nodes[:3], []image{}
		for _, n := range reverted {
			images = append(images, n.current.image)
		}
		s.countAddedOwners()
		s.acceptAt(s.nodes[0], s.nodes[3], s.nodes[4], s.nodes[5])
		s.isolateNodes(reverted...)
		for index, n := range reverted {
			n.restartFrom(images[index])
		}
		s.runFor(5 * time.Second)
		for _, n := range reverted {
			if v := n.getProcess().verifier; v.Layout.HasAddedOwner || v.Active {
				s.t.Fatalf("%s has layout %+v and active state %t, expected five owners and a recovery", n.id, v.Layout, v.Active)
			}
		}
		s.expectVerdict(reverted[0].getProcess().submit(certificateY), certificate.VerdictHold)
		s.network.removeFilters()
		s.restoreIfAsked(s.nodes)
	})
}

func TestNodeTakesNoAddressBookWithoutItsAddedOwner(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		shrunk, n := s.addressBook.Clone(), s.nodes[0]
		s.growGroups()
		shrunk.Version = s.addressBook.Version + 1
		requireSixOwners := func(source string) {
			s.runFor(shortWait)
			if layout := n.getProcess().verifier.Layout; layout != topology.GrownLayout {
				s.t.Fatalf("the layout is %+v after a book from %s, expected %+v", layout, source, topology.GrownLayout)
			}
		}
		p := n.getProcess()
		p.runEvent(func() {
			p.verifier.Log.Handle(host.Peer{Node: s.nodes[1].id}, &wire.AddressBook{Signed: meshAuthority.Sign(shrunk)})
		})
		requireSixOwners("a peer")
		n.current.addressBook = meshAuthority.Sign(shrunk)
		n.restartProcess()
		requireSixOwners("its configuration")
	})
}

func (s *scenario) listInitialAddresses() []clientwire.Node {
	return voter.ListKnownNodes(s.nodes[1].getProcess().verifier.Log, topology.Layout{Replicas: 5}.ListOwners(0))
}
