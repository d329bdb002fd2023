package simulation

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

type reasonRecorder struct {
	coordinator.Responder
	reasons []certificate.Reason
}

func (r *reasonRecorder) Respond(result *certificate.Result) {
	r.reasons = append(r.reasons, result.Reason)
}

func TestWaitTimeShortensEpochLookup(t *testing.T) {
	runScenario(t, 3, 4, func(s *scenario) {
		for _, owner := range s.getOwners(topology.RegistryGroup) {
			owner.crash()
		}
		recorder, p := new(reasonRecorder), s.drawProcess(1)
		request := &coordinator.Request{Certificate: certificateX.buildCertificate(), Responder: recorder, WaitTime: time.Second}
		request.Certificate.Committee = "unregistered"
		p.runEvent(func() { p.verifier.Coordinator.Verify(request) })
		timeout := coordinator.RequestTimeout - request.WaitTime + 200*time.Millisecond
		if s.runFor(timeout); len(recorder.reasons) != 1 || recorder.reasons[0] != certificate.ReasonNoMajority {
			t.Fatalf("reasons are %v after %v, expected only %v", recorder.reasons, timeout, certificate.ReasonNoMajority)
		}
	})
}

// service.runCall checks the latency.
func TestCoordinatedHoldArrivesWithinItsBound(t *testing.T) {
	runScenario(t, 5, 1, func(s *scenario) {
		client := s.addConnectedService(serviceConfig{isCoordinated: true})
		s.isolateNodes(s.nodes[2:]...)
		client.addCut(cut{nodes: s.nodes[2:]})
		s.requireReason(client.submitOnce(certificateX), certificate.ReasonNoMajority)
	})
}
