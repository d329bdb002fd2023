package simulation

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

const (
	scenarioSeedCount = 3
	// shortWait is many round trips of a healthy mesh, and less than any resend interval.
	shortWait = 30 * time.Millisecond
	// longWait is several resend intervals, and less than a request's timeout.
	longWait = time.Second
)

// Scenarios use one committee: signers 1 to 11 with a threshold of 7.
var (
	scenarioKey  = certificate.Key{Committee: "payments", Epoch: 1, Round: 5}
	certificateX = submission{key: scenarioKey, digest: buildDigest(1), valid: selectSigners(1, 7)}
	certificateY = submission{key: scenarioKey, digest: buildDigest(2), valid: selectSigners(5, 11)}
)

// scenario is a mesh whose faults a test directs. The checker still sees every
// event, so a scenario asserts only what it adds to the general promises.
type scenario struct {
	*mesh
	t *testing.T
}

func selectSigners(first, last int) signerSet { return 1<<(last+1) - 1<<first }

func buildScenarioEpoch(epoch uint64) *registry.Update {
	return buildCommitteeUpdate(registry.Committee{Name: scenarioKey.Committee, Epoch: epoch, Threshold: 7}, selectSigners(1, 11))
}

// buildPruneUpdate seals and prunes the scenario's epoch through round.
func buildPruneUpdate(round uint64) *registry.Update {
	ranges := []registry.Range{{Committee: scenarioKey.Committee, Epoch: scenarioKey.Epoch, ThroughRound: round}}
	return &registry.Update{Seals: ranges, Prunes: ranges}
}

// runScenario runs script on a settled mesh, once for each of a few seeds.
func runScenario(t *testing.T, replicas, groupCount int, script func(*scenario)) {
	runScenarioSeeds(t, replicas, groupCount, scenarioSeedCount, script)
}

func runScenarioSeeds(t *testing.T, replicas, groupCount int, seedCount uint64, script func(*scenario)) {
	runScenarioVariants(t, meshConfig{replicas: replicas, groupCount: groupCount}, seedCount, script)
}

// runUpgradeScenario is runScenario for a mesh that an earlier release has started.
func runUpgradeScenario(t *testing.T, replicas, groupCount int, script func(*scenario)) {
	runConfiguredScenario(t, meshConfig{replicas: replicas, groupCount: groupCount, isFromEarlierRelease: true}, script)
}

// runConfiguredScenario is runScenario for any shape of mesh.
func runConfiguredScenario(t *testing.T, config meshConfig, script func(*scenario)) {
	runScenarioVariants(t, config, scenarioSeedCount, script)
}

// runScenarioVariants runs script with truly declared anchors, unless config has undeclared ones. If a node
// has recovered in that run, it repeats script with undeclared anchors and an operator whose statements are true.
func runScenarioVariants(t *testing.T, config meshConfig, seedCount uint64, script func(*scenario)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		if m := runScript(t, config, seed, script); m.hasDeclaredAnchors && m.hasRepeatedRecovery() {
			undeclared := config
			undeclared.hasUndeclaredAnchors = true
			runScript(t, undeclared, seed, script)
		}
	}
}

func (m *mesh) hasRepeatedRecovery() bool {
	return len(m.processes) > len(m.nodes) || slices.ContainsFunc(m.processes, func(p *process) bool { return p.hasBeenActive })
}

func runScript(t *testing.T, config meshConfig, seed uint64, script func(*scenario)) *mesh {
	s := &scenario{newMesh(config, rand.New(rand.NewPCG(seed, 0)), nil), t}
	s.isOperatorEager = true
	if *isReplay {
		s.trace = os.Stdout
	}
	defer func() {
		if t.Failed() {
			t.Logf("-seed %d -replay, with %+v", seed, config)
		}
	}()
	s.logf("%+v", config)
	if err := catchViolation(func() {
		s.waitUntilSettled()
		s.applyUpdate(buildScenarioEpoch(scenarioKey.Epoch))
		s.runFor(longWait)
		script(s)
		s.repairMesh()
	}); err != nil {
		t.Fatal(err)
	}
	return s.mesh
}

func (s *scenario) repairMesh() {
	s.isOperatorAbsent = false
	s.stopFaults()
	s.waitUntilSettled()
}

func (s *scenario) getKeyOwners() []*node { return s.getOwners(s.checker.locateKey(scenarioKey)) }

// getProcess returns the older process of a duplicated node.
func (n *node) getProcess() *process { return n.findProcess(0) }

func (n *node) restartFrom(content image) {
	n.replaceDisk(content)
	n.start()
}

type predicate = func(*packet) bool

func matchSender(nodes ...*node) predicate {
	return func(p *packet) bool { return slices.Contains(nodes, p.from.node) }
}

func matchReceiver(nodes ...*node) predicate {
	return func(p *packet) bool { return slices.Contains(nodes, p.from.mesh.getNode(p.to.Node)) }
}

func matchAll(predicates []predicate) predicate {
	return func(p *packet) bool {
		return !slices.ContainsFunc(predicates, func(matches predicate) bool { return !matches(p) })
	}
}

func (s *scenario) dropPackets(predicates ...predicate) *filter {
	return s.network.dropPackets(matchAll(predicates))
}

func (s *scenario) holdPackets(predicates ...predicate) *filter {
	return s.network.holdPackets(matchAll(predicates))
}

// releasePackets removes f and lets what it held take effect.
func (s *scenario) releasePackets(f *filter) {
	s.t.Helper()
	if len(f.held) == 0 {
		s.t.Fatal("the filter held no packet, so the scenario did not reach its situation")
	}
	s.network.removeFilter(f)
	s.runFor(shortWait)
}

// isolateNodes separates nodes from all others, in both directions.
func (s *scenario) isolateNodes(nodes ...*node) *filter {
	return s.dropPackets(func(p *packet) bool { return matchSender(nodes...)(p) != matchReceiver(nodes...)(p) })
}

func (s *scenario) expectVerdict(c *call, expected certificate.Verdict) *certificate.Result {
	s.t.Helper()
	result := s.waitForResult(c)
	if result.Verdict != expected {
		s.t.Fatalf("%s answered %s with %+v, expected %s", c.decider, c.submission, result, expected)
	}
	return result
}

// expectRefusalOfY also requires that the refusal lists X. It may list Y too, if
// an owner that lacked X endorsed it.
func (s *scenario) expectRefusalOfY(p *process) (listed []certificate.Digest) {
	s.t.Helper()
	listed = s.expectVerdict(p.submit(certificateY), certificate.VerdictRefuse).PossiblyAcceptedDigests
	if !slices.Contains(listed, certificateX.digest) {
		s.t.Fatalf("possiblyAcceptedDigests is %v, expected it to contain %v", listed, certificateX.digest)
	}
	return listed
}

// expectQuarantined requires one stored proof per expected signer at every node.
func (s *scenario) expectQuarantined(expected signerSet) {
	s.t.Helper()
	s.waitUntilSettled()
	for _, n := range s.nodes {
		var actual signerSet
		proofs := n.getProcess().verifier.Registry.Signers.ListEvidence()
		for _, proof := range proofs {
			if proof.Stored {
				actual |= findSignerByKey(proof.PublicKey)
			}
		}
		if actual != expected || len(proofs) != expected.Count() {
			s.t.Fatalf("%s has %d proofs that quarantine %012b, expected %012b", n.id, len(proofs), actual, expected)
		}
	}
}

// rewindMesh is a rollback that nothing reveals. It models a copy of the backup that is booted elsewhere, the
// return from such a copy to the real machines, and a rollback under false declarations.
func (s *scenario) rewindMesh(backup meshBackup, nodes ...*node) []image {
	backup.isSilent = true
	return s.rollBackMesh(backup, nodes...)
}

// removeDurablePrefix relocates every live record.
func (s *store) removeDurablePrefix() { s.removePrefix(len(s.process.disk.records)) }

// waitUntilHeld returns shortly after f has held a packet. A recovery first waits for the owners that do not answer.
func (s *scenario) waitUntilHeld(f *filter) {
	for deadline := s.now + progressTimeout; len(f.held) == 0; s.runFor(pollInterval) {
		if s.now >= deadline {
			s.t.Fatal("the filter held no packet, so the scenario did not reach its situation")
		}
	}
	s.runFor(shortWait)
}
