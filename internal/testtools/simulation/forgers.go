package simulation

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// precheckState is a service's use of prechecks.
type precheckState struct {
	// precheckedMesh is the name that the service sends with a certificate whose signatures are all valid, or "".
	precheckedMesh string
	// isForger sends that name with invalid signatures too.
	isForger bool
}

func (p precheckState) choosePrecheckedMesh(s submission) string {
	if s.forged != 0 && !p.isForger {
		return ""
	}
	return p.precheckedMesh
}

// isFalseAcceptance reports whether c is an acceptance that a forger has got by its own lie. Nothing is promised
// for that. Its refusals and receipts are checked like any other's.
func (c *call) isFalseAcceptance() bool {
	s, isService := c.decider.(*service)
	return isService && s.isForger && s.precheckedMesh == meshName && c.forged != 0 && !s.asksForReceipts && c.result.Verdict == certificate.VerdictAccept
}

// RunPrecheckSchedule is RunSchedule with clients that precheck, and with others that send forgeries as prechecked.
func RunPrecheckSchedule(seed uint64, replicas int, trace io.Writer) Outcome {
	random := rand.New(rand.NewPCG(^seed, seed))
	m := newMesh(drawMeshConfig(random, replicas), random, trace)
	err := catchViolation(m.runPrecheckSchedule)
	return Outcome{Err: err, Coverage: m.coverage, EventCount: m.eventCount}
}

func (m *mesh) runPrecheckSchedule() {
	m.restores.combinesFaults = m.drawBool(0.5)
	w := &workload{mesh: m, requiredKinds: []func(*workload){
		(*workload).submitForgery, (*workload).submitForgery, (*workload).raceWithForgery, (*workload).submitPrechecked, (*workload).dateEpochs,
	}}
	m.addServices()
	for _, s := range m.clients {
		s.precheckedMesh = drawElement(m.random, "", meshName, meshName, meshName)
	}
	for range 2 {
		forger := m.addForger()
		forger.asksForReceipts, forger.isDeclined = len(m.forgers) == 2 && m.drawBool(0.3), m.drawBool(0.3)
	}
	m.isOperatorEager = m.drawBool(0.7)
	m.waitUntilSettled()
	m.applyUpdate(w.addCommittee().update)
	w.dateEpochs()
	m.waitUntilSettled()
	w.runFaults()
	if !m.bound.isExceeded && m.drawBool(0.2) {
		w.runRestoreAndFaults()
	}
}

func (m *mesh) addPrecheckingService() *service {
	s := m.addService(serviceConfig{})
	s.precheckedMesh, m.hasPrechecks = meshName, true
	return s
}

func (m *mesh) addForger() *service {
	s := m.addPrecheckingService()
	s.isForger, s.identity, m.forgers = true, s.name, append(m.forgers, s)
	return s
}

// dateEpochs sends a valid certificate for a new key to each group of each epoch. Owners skip no check before that.
func (w *workload) dateEpochs() {
	for _, c := range w.committees {
		key := certificate.Key{Committee: c.Name, Epoch: c.Epoch, Round: roundCount}
		epoch := w.checker.findEpoch(key)
		if epoch == nil {
			continue
		}
		for _, group := range epoch.Stripes {
			for w.checker.locateKey(key) != group || w.checker.hasCalls(key) {
				key.Round++
			}
			w.forgers[0].submitOnce(submission{key: key, valid: c.members})
		}
	}
}

func (k *checker) hasCalls(key certificate.Key) bool {
	return slices.ContainsFunc(k.histories, func(h *keyHistory) bool { return h.key == key && len(h.calls) > 0 })
}

// drawNextKey prefers a key without calls, because only such a key takes an unverified record.
func (w *workload) drawNextKey() certificate.Key {
	key := w.drawKey()
	for isNew := w.drawBool(0.6); isNew && w.checker.hasCalls(key); {
		key.Round++
	}
	return key
}

// submitPrechecked has a forger send what an honest client would.
func (w *workload) submitPrechecked() {
	s := w.addSubmission(w.drawNextKey(), 0)
	if s.forged == 0 {
		w.renewIdentity(w.forgers[0]).submit(s)
	}
}

// renewIdentity usually gives forger an identity that no owner has caught.
func (w *workload) renewIdentity(forger *service) *service {
	if w.drawBool(0.9) {
		forger.identity = fmt.Sprintf("forger-%d", w.eventCount)
	}
	return forger
}

// sendForgery sends s with some or all of its signatures made invalid.
func (w *workload) sendForgery(s submission) {
	signed := s.valid | s.forged
	s.forged = w.drawSubset(signed, drawElement(w.random, 1, 2, signerCount))
	s.valid = signed &^ s.forged
	w.submissions = append(w.submissions, s)
	w.renewIdentity(drawElement(w.random, w.forgers...)).submitOnce(s)
}

// submitForgery forges a new certificate, or copies an earlier one.
func (w *workload) submitForgery() {
	if len(w.submissions) > 0 && w.drawBool(0.3) {
		w.sendForgery(drawElement(w.random, w.submissions...))
	} else {
		w.sendForgery(w.drawSubmission(w.drawNextKey(), w.random.IntN(2)))
	}
}

// raceWithForgery gives some owners a certificate first, and others a forgery with the same signers.
func (w *workload) raceWithForgery() {
	s := w.addSubmission(w.drawNextKey(), 0)
	w.submitAnywhere(s)
	s.digest = buildDigest(w.random.IntN(2))
	w.sendForgery(s)
}

// isAuthentic compares set with the signers' own signatures, so it shares no code with the verifier.
func isAuthentic(epoch *registry.Epoch, key certificate.Key, set *record.StatementSet) bool {
	if set.Members&^(bitset.Only(len(epoch.Members))-1) != 0 {
		return false
	}
	for index := range set.Members.All() {
		signed := submission{key: key, digest: set.Digest, valid: findSignerByKey(epoch.Members[index].PublicKey)}.buildCertificate()
		if !bytes.Equal(signed.Signatures[0].Signature[:], set.GetSignature(index)) {
			return false
		}
	}
	return true
}

// decodeRecord returns what value stands for.
func decodeRecord(epoch *registry.Epoch, key certificate.Key, value []byte) (decoded *record.Record, isUnverified bool) {
	var stored record.Stored
	if err := codec.Decode(value, &stored); err != nil {
		reportViolation("the disk format", "record of %s: %v", key, err)
	}
	if stored.IsUnverified && !isAuthentic(epoch, key, &stored.Record.Sets[0]) {
		return new(record.Record), true
	}
	return &stored.Record, stored.IsUnverified
}

// checkStatements requires that a verified record, or the result of a read, has only authentic statements. Lying verifiers,
// which some scenarios have, can defeat that.
func (m *mesh) checkStatements(epoch *registry.Epoch, key certificate.Key, r *record.Record) {
	for index := range r.Sets {
		if m.hasPrechecks && !isAuthentic(epoch, key, &r.Sets[index]) {
			reportViolation("authentic statements", "a verified record of %s has a forged statement for digest %x", key, r.Sets[index].Digest[:2])
		}
	}
}
