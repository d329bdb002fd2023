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
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

var (
	errUnanswered = errors.New("the request has no answer")

	updateCache cache[string, authority.Signed]
)

// decider counts owners' replies: a coordinating process, or a service.
type decider interface {
	fmt.Stringer
	isRunning() bool
	// countReachedOwners returns how many owners of c's key had replies reach the
	// decider after c began. It is valid only while the decider answers c.
	countReachedOwners(c *call) int
	// getProvenSigners returns the signers whose proofs came with those replies.
	getProvenSigners() signerSet
}

// call is one request for a verdict. It implements coordinator.Responder.
type call struct {
	submission
	mesh    *mesh
	decider decider
	// start is what had been promised when the call began.
	start      promises
	startEvent uint64
	result     *certificate.Result // nil until answered
	// reachedCount is the decider's countReachedOwners at a verdict.
	reachedCount int
	// onResult is set if the call came to an API port, which forwards where necessary.
	onResult func(*call)
}

func (m *mesh) beginCall(d decider, s submission) *call {
	c := &call{submission: s, mesh: m, decider: d, startEvent: m.eventCount}
	m.logf("%s is asked for %s", d, &c.submission)
	m.checker.observeCall(c)
	return c
}

func (c *call) Respond(result *certificate.Result) {
	if c.result != nil {
		reportViolation("the responder's contract", "%s answered %s twice", c.decider, c.submission)
	}
	copied := *result
	copied.Signers, copied.PossiblyAcceptedDigests = slices.Clone(result.Signers), slices.Clone(result.PossiblyAcceptedDigests)
	c.result = &copied
	c.mesh.logf("%s answers %s: %s, %s", c.decider, &c.submission, result.Verdict, result.Reason)
	c.mesh.checker.checkResult(c)
	if c.onResult != nil {
		c.onResult(c)
	}
}

// Redirect counts as a hold, unless the call came to an API port.
func (c *call) Redirect(group topology.GroupID, arrival time.Time) {
	if c.onResult != nil {
		c.decider.(*process).forward(c, group, arrival)
	} else {
		c.Respond(new(certificate.NewHold(certificate.ReasonNoMajority)))
	}
}

func (c *call) isDecided() bool {
	return c.result != nil && c.result.Verdict != certificate.VerdictHold
}

// countReachedOwners implements decider. A coordinator always reaches itself.
func (p *process) countReachedOwners(c *call) int {
	count := 1
	for _, replyEvent := range p.mergeReplyEvents {
		if replyEvent > c.startEvent {
			count++
		}
	}
	return count
}

// getProvenSigners implements decider. Only services get proofs ahead of a reply.
func (*process) getProvenSigners() signerSet { return 0 }

// submit makes p coordinate s.
func (p *process) submit(s submission) *call { return p.submitCertificate(s, s.buildCertificate()) }

// submitCertificate sends a certificate that s describes.
func (p *process) submitCertificate(s submission, built certificate.Certificate) *call {
	return p.verify(p.mesh.beginCall(p, s), built)
}

// serve is submit at the API port: p asks for votes if it cannot coordinate.
func (p *process) serve(s submission, onResult func(*call)) *call {
	c := p.mesh.beginCall(p, s)
	c.onResult = onResult
	return p.verify(c, s.buildCertificate())
}

func (p *process) verify(c *call, built certificate.Certificate) *call {
	p.runEvent(func() {
		p.verifier.Coordinator.Verify(&coordinator.Request{Certificate: built, Client: "client", Responder: c})
	})
	return c
}

func (p *process) readRecord(key certificate.Key) {
	checker := p.mesh.checker
	start := checker.getPromises(key)
	p.runEvent(func() {
		p.verifier.Coordinator.Reader.ReadRecord(key, func(view *coordinator.RecordView, err error) {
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
			result = err
			if err == nil && !slices.Contains(checker.stored.updates, update) {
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

// applyUpdate returns once update is stored. All registry owners must run. Like the command, it asks again if the
// owner was recovering, or has since noticed a long pause, a signal or that it was resumed. Any other error is final.
func (m *mesh) applyUpdate(update *registry.Update) {
	var result *error
	var hasRecovered func() bool
	m.runUntil(func() error {
		if result == nil || errors.Is(*result, host.ErrResumed) || errors.Is(*result, host.ErrUnavailable) && hasRecovered() {
			p := m.drawProcess(topology.RegistryGroup)
			wasActive, incarnation, marker := p.verifier.Active, p.verifier.Recovery.GetIncarnation(), p.noticedDisruptionMarker
			hasRecovered = func() bool {
				return !wasActive || p.noticedDisruptionMarker != marker && p.verifier.Recovery.GetIncarnation() != incarnation
			}
			result = p.proposeUpdate(update)
		}
		return *result
	})
}

// decideAll submits each certificate anywhere until it is accepted or
// refused. Like a real client, it asks again after a hold or a closed connection.
func (m *mesh) decideAll(submissions ...submission) []*call {
	calls := make([]*call, len(submissions))
	m.runUntil(func() (err error) {
		for index, s := range submissions {
			if c := calls[index]; c == nil || !c.isDecided() && (c.result != nil || !c.decider.isRunning()) {
				calls[index] = m.submitAnywhere(s)
			}
			if c := calls[index]; (c == nil || !c.isDecided()) && err == nil {
				err = fmt.Errorf("%s is undecided", s)
			}
		}
		return err
	})
	return calls
}

// moveToUnusedRound keeps the certificate's group, and gives it a later key that no call has had.
func (m *mesh) moveToUnusedRound(moved submission) submission {
	group := m.checker.locateKey(moved.key)
	for moved.key.Round++; m.checker.locateKey(moved.key) != group || len(m.checker.getOrAddHistory(moved.key).calls) > 0; {
		moved.key.Round++
	}
	return moved
}

// requireReason reports any other result as a lack of progress. The checker has
// already reported one that is unsafe.
func (m *mesh) requireReason(c *call, expected certificate.Reason) *certificate.Result {
	result := m.waitForResult(c)
	if result.Reason != expected {
		reportViolation("progress", "%s answered %s with %+v, expected %s", c.decider, c.submission, result, expected)
	}
	return result
}
