package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
)

var (
	errUnanswered = errors.New("the request has no answer")

	updateCache cache[string, authority.Signed]
)

// call is one request for a verdict. It implements coordinator.Responder.
type call struct {
	submission
	process *process
	// start is what had been promised when the call began.
	start      promises
	startEvent uint64
	result     *certificate.Result // nil until answered
}

func (c *call) Respond(result *certificate.Result) {
	if c.result != nil {
		reportViolation("the responder's contract", "%s answered %s twice", c.process, c.submission)
	}
	copied := *result
	copied.Signers, copied.PossiblyAcceptedDigests = slices.Clone(result.Signers), slices.Clone(result.PossiblyAcceptedDigests)
	c.result = &copied
	c.process.mesh.logf("%s answers %s: %s, %s", c.process, &c.submission, result.Verdict, result.Reason)
	c.process.mesh.checker.checkResult(c)
}

// Redirect counts as a hold: a retry stands in for forwarding.
func (c *call) Redirect(topology.GroupID, time.Time) {
	hold := certificate.NewHold(certificate.ReasonNoMajority)
	c.Respond(&hold)
}

func (c *call) isDecided() bool {
	return c.result != nil && c.result.Verdict != certificate.VerdictHold
}

func (p *process) submit(s submission) *call { return p.submitCertificate(s, s.buildCertificate()) }

// submitCertificate sends a certificate that s describes.
func (p *process) submitCertificate(s submission, built certificate.Certificate) *call {
	c := &call{submission: s, process: p, startEvent: p.mesh.eventCount}
	p.mesh.logf("%s is asked for %s", p, &c.submission)
	p.mesh.checker.observeCall(c)
	p.runEvent(func() {
		p.verifier.Coordinator.Verify(&coordinator.Request{Certificate: built, Client: "client", Responder: c})
	})
	return c
}

func (p *process) readRecord(key certificate.Key) {
	checker := p.mesh.checker
	start := checker.getPromises(key)
	p.runEvent(func() {
		p.verifier.Coordinator.ReadRecord(key, func(view *coordinator.RecordView, err error) {
			checker.observeLog(p)
			checker.checkRead(key, start, view, err)
		})
	})
}

// proposeUpdate sends a signed update. The result is errUnanswered at first.
func (p *process) proposeUpdate(update *registry.Update) *error {
	checker, result := p.mesh.checker, errUnanswered
	p.mesh.logf("%s is asked to apply %+v", p, update)
	signed := updateCache.getValue(string(codec.Append(nil, update)), func() authority.Signed { return meshAuthority.Sign(update) })
	checker.observeUpdate(update)
	p.runEvent(func() {
		p.verifier.Log.ApplyUpdate(signed, func(err error) {
			checker.observeLog(p)
			if result = err; err == nil && !slices.Contains(checker.stored.updates, update) {
				reportViolation("the barrier", "%s confirmed %+v, which is not stored", p, update)
			}
		})
	})
	return &result
}

// drawProcess returns a process of a random owner of group, or nil if that owner is down.
func (m *mesh) drawProcess(group topology.GroupID) *process {
	return drawElement(m.random, m.getOwners(group)...).findProcess(m.random.Uint64())
}

// applyUpdate returns once update is stored. All registry owners must be serving.
func (m *mesh) applyUpdate(update *registry.Update) {
	result := m.drawProcess(topology.RegistryGroup).proposeUpdate(update)
	m.runUntil(func() error { return *result })
}

// decideAll submits each certificate to random owners until it is accepted or
// refused. Like a real client, it asks again after a hold or a closed connection.
func (m *mesh) decideAll(submissions ...submission) []*call {
	calls := make([]*call, len(submissions))
	m.runUntil(func() (err error) {
		for index, s := range submissions {
			if c := calls[index]; c == nil || !c.isDecided() && (c.result != nil || !c.process.isRunning()) {
				calls[index] = m.drawProcess(m.checker.locateKey(s.key)).submit(s)
			}
			if !calls[index].isDecided() && err == nil {
				err = fmt.Errorf("%s is undecided", s)
			}
		}
		return err
	})
	return calls
}
