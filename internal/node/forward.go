package node

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/receipt"
)

// forwarder asks a key's owners for their votes, when this node cannot coordinate it.
type forwarder struct {
	*router.Router
	directory *collector.Directory
	// addressBook and peerRevocationCount are the last that directory got. They are owned by the event loop.
	addressBook         *topology.AddressBook
	peerRevocationCount int
}

func (s *server) newForwarder() *forwarder {
	directory, tlsConfig := collector.NewDirectory(nil, s.config.Genesis.Replicas), s.config.Credentials.ClientConfig()
	return &forwarder{directory: directory, Router: router.New(router.Config{
		TLS: s.loop.GetNodeRevocations().RestrictConfig(tlsConfig), Directory: directory, MeshName: s.config.Genesis.Anchor.Mesh,
		Roots: router.NewRoots(tlsConfig.RootCAs, s.config.Credentials.LoadRoots, receipt.NewChecker),
	})}
}

// Redirect implements coordinator.Responder. This node cannot decide the request itself, so it
// collects the votes of group for the caller. An owner never forwards a request for its vote,
// so no request takes a further hop.
func (v *verification) Redirect(group topology.GroupID, arrival time.Time) {
	s, f := v.server, v.server.forwarder
	log := s.loop.GetVerifier().Log
	if book := log.Members.GetAddressBook(); book != f.addressBook || log.Members.CountPeerRevocations() != f.peerRevocationCount {
		f.addressBook, f.peerRevocationCount = book, log.Members.CountPeerRevocations()
		voter.FillDirectory(f.directory, log)
	}
	account := s.policy.GetAccount(v.Client)
	if !account.Acquire(admission.Forwards, 1) {
		account.ChargeAlways(time.Now(), admission.CostShed)
		v.Load = admission.HeldLoad
		v.Respond(new(certificate.NewHold(certificate.ReasonOverloaded)))
		return
	}
	if v.releasePermit != nil {
		v.releasePermit() // calls for a failed group must not delay the others
	}
	f.Start(&collector.Call{
		Certificate: &v.Certificate, Client: v.Client, Stripes: coordinator.GetRedirectionStripes(group), Deadline: arrival.Add(collector.AttemptTimeout),
		IncludeReceipt: v.IncludeReceipt,
		Done: func(result *certificate.Result, err error) {
			account.Release(admission.Forwards, 1)
			if err != nil {
				result = collector.ConvertToHold(err)
			}
			s.verdicts.observe(result, time.Since(v.receivedAt))
			v.sink.deliver(v.id, result)
		},
	})
}
