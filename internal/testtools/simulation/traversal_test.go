package simulation

import (
	"fmt"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// slowEnvironment holds the work that no request should wait for, which includes traversals.
type slowEnvironment struct {
	host.Environment
	held []func()
}

func (e *slowEnvironment) Offload(kind host.WorkKind, work, done func()) {
	if kind == host.WorkCopy {
		e.held = append(e.held, func() { e.Environment.Offload(kind, work, done) })
	} else {
		e.Environment.Offload(kind, work, done)
	}
}

func (s *scenario) holdTraversals() (release func()) {
	processes := listProcesses(s.nodes)
	for _, p := range processes {
		p.verifier.Environment = &slowEnvironment{Environment: p.verifier.Environment}
	}
	return func() {
		for _, p := range processes {
			slow := p.verifier.Environment.(*slowEnvironment)
			p.verifier.Environment = slow.Environment
			for _, offload := range slow.held {
				offload()
			}
		}
	}
}

// applyConnectedFamilies gives signers 1 and 2 thousands of roots each, and connects the two families only
// through a descendant. The signers stay unrelated, so the checker's model need not see the update.
func (s *scenario) applyConnectedFamilies() {
	const rootCount = 2200
	update := &registry.Update{Lineage: []registry.Declaration{
		{ID: "bridge", Parents: []string{"1/0", "2/0"}}, {ID: "below", Parents: []string{"bridge"}},
	}}
	for _, signer := range []int{1, 2} {
		for root := range rootCount {
			id := fmt.Sprintf("%d/%d", signer, root)
			update.Lineage = append(update.Lineage, registry.Declaration{ID: id}, registry.Declaration{ID: signers[signer].id, Parents: []string{id}})
		}
	}
	p, result := s.nodes[0].getProcess(), errUnanswered
	p.runEvent(func() { p.verifier.Log.ApplyUpdate(meshAuthority.Sign(update), func(err error) { result = err }) })
	s.runUntil(func() error { return result })
	s.runFor(longWait)
}

func TestLongTraversalDelaysOnlyItsOwnCommittee(t *testing.T) {
	runScenarioSeeds(t, 6, 1, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{})
		s.applyUpdate(buildCommitteeUpdate(registry.Committee{Name: "other", Epoch: 1, Threshold: 2}, selectSigners(3, 5)))
		s.applyConnectedFamilies()
		release := s.holdTraversals()
		waiting := []*call{s.nodes[0].getProcess().submit(certificateX), client.submit(certificateX)}
		other := submission{key: certificate.Key{Committee: "other", Epoch: 1}, digest: certificateX.digest, valid: selectSigners(3, 5)}
		s.requireReason(s.nodes[0].getProcess().submit(other), certificate.ReasonQuorumMet)
		s.requireReason(client.submit(other), certificate.ReasonQuorumMet)
		s.runFor(shortWait)
		for _, c := range waiting {
			if c.result != nil {
				s.t.Fatalf("%s has answered with %+v, so the traversal has run on the event loop", c.decider, c.result)
			}
		}
		release()
		s.runFor(shortWait)
		for _, c := range waiting {
			if c.result == nil || c.result.Verdict != certificate.VerdictAccept {
				s.t.Fatalf("%s has the result %+v after the traversal, expected an acceptance", c.decider, c.result)
			}
		}
	})
}
