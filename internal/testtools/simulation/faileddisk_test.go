package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

func TestNodeWithAFailedDiskForwardsAnEpochThatItLacks(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		failed, later := s.nodes[4].getProcess(), certificateX
		later.key.Epoch++
		s.isolateNodes(failed.node)
		result := s.nodes[0].getProcess().proposeUpdate(buildScenarioEpoch(later.key.Epoch))
		s.runUntil(func() error { return *result })
		recorder := new(redirectionRecorder)
		failed.verifier.Fail(errInjected)
		failed.verifier.Coordinator.Verify(&coordinator.Request{Certificate: later.buildCertificate(), Responder: recorder})
		failed.node.restartProcess()
		if !slices.Equal(recorder.groups, []topology.GroupID{coordinator.UnknownGroup}) {
			t.Fatalf("the request got the reasons %v and the redirections %v, expected one to an unknown group", recorder.reasons, recorder.groups)
		}
		s.requireReason(s.addServiceWithoutLookups(5).submitOnce(later), certificate.ReasonQuorumMet) // as a forwarder, it has no seeds
	})
}

type redirectionRecorder struct {
	reasonRecorder
	groups []topology.GroupID
}

func (r *redirectionRecorder) Redirect(group topology.GroupID, _ time.Time) {
	r.groups = append(r.groups, group)
}
