package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const (
	// Few signers and rounds make committees overlap and requests collide.
	workloadSigners signerSet = 1<<8 - 1
	roundCount                = 4
)

type committee struct {
	registry.Committee
	members signerSet
	update  *registry.Update
}

// workload plays the payment services, the signers and the authority.
type workload struct {
	*mesh
	committees  []committee
	submissions []submission
	parentCount int
	// requiredKinds are in every mix.
	requiredKinds []func(*workload)
}

var requestKinds = []func(*workload){
	(*workload).submitCertificate,
	(*workload).submitConflict,
	(*workload).submitRace,
	(*workload).submitAgain,
	(*workload).submitBatch,
	(*workload).readRecord,
	(*workload).registerCommittee,
	(*workload).declareParent,
	(*workload).sealRounds,
	(*workload).raceUpdates,
	(*workload).rollOver,
	(*workload).submitRaceWithoutLog,
}

// start sends requests during the next duration, in a mix of its own.
func (w *workload) start(duration time.Duration) {
	mix := append([]func(*workload){(*workload).submitCertificate, (*workload).submitAgain}, w.requiredKinds...)
	for range 1 + w.random.IntN(5) {
		mix = append(mix, drawElement(w.random, requestKinds...))
	}
	for range 4 + w.random.IntN(20) {
		w.schedule(w.drawDuration(duration), func() { drawElement(w.random, mix...)(w) })
	}
	if w.genesis.GroupCount < w.getGroupCount() {
		w.schedule(w.drawDuration(duration), func() { w.sendUpdate(&registry.Update{GroupCount: w.getGroupCount()}) })
	}
}

func (w *workload) drawSubset(set signerSet, count int) signerSet {
	for set.Count() > count {
		set &^= bitset.Only(w.random.IntN(signerCount))
	}
	return set
}

func (w *workload) addCommittee() committee {
	memberCount := 3 + w.random.IntN(3)
	c := committee{
		Committee: registry.Committee{
			Name: fmt.Sprintf("committee-%d", len(w.committees)%2), Epoch: uint64(len(w.committees) / 2),
			Threshold: memberCount/2 + 1, StripeCount: 1 + w.random.IntN(2),
		},
		members: w.drawSubset(workloadSigners, memberCount),
	}
	c.update = buildCommitteeUpdate(c.Committee, c.members)
	w.committees = append(w.committees, c)
	return c
}

func (w *workload) drawKey() certificate.Key {
	c := drawElement(w.random, w.committees...)
	return certificate.Key{Committee: c.Name, Epoch: c.Epoch, Round: w.random.Uint64N(roundCount)}
}

func (w *workload) drawUsedKey() certificate.Key {
	if len(w.submissions) == 0 {
		return w.drawKey()
	}
	return drawElement(w.random, w.submissions...).key
}

func (w *workload) sendNewCertificate(key certificate.Key, digestNumber int) {
	w.submitAnywhere(w.addSubmission(key, digestNumber))
}

func (w *workload) addSubmission(key certificate.Key, digestNumber int) submission {
	s := w.drawSubmission(key, digestNumber)
	w.submissions = append(w.submissions, s)
	return s
}

// drawSubmission usually draws a quorum, and sometimes too few or forged signatures.
func (w *workload) drawSubmission(key certificate.Key, digestNumber int) submission {
	c := w.committees[slices.IndexFunc(w.committees, func(c committee) bool { return c.Name == key.Committee && c.Epoch == key.Epoch })]
	s := submission{key: key, digest: buildDigest(digestNumber)}
	s.valid = w.drawSubset(c.members, drawElement(w.random, 1, c.Threshold, c.Threshold, c.Threshold+1, signerCount))
	if w.drawBool(0.1) {
		s.forged = w.drawSubset(c.members, 2)
		s.valid &^= s.forged
	}
	return s
}

func (w *workload) sendUpdate(update *registry.Update) {
	// The commands place no epoch on a group before its first start.
	if p := w.drawProcess(topology.RegistryGroup); p != nil && (len(update.Committees) == 0 || w.hasStarted()) {
		p.proposeUpdate(update)
	}
}

func (w *workload) submitCertificate() { w.sendNewCertificate(w.drawKey(), 0) }

func (w *workload) submitConflict() { w.sendNewCertificate(w.drawUsedKey(), 1+w.random.IntN(2)) }

func (w *workload) submitRace() {
	key := w.drawKey()
	w.sendNewCertificate(key, 0)
	w.sendNewCertificate(key, 1)
}

// submitAgain re-checks a certificate, with the same signers or with others.
func (w *workload) submitAgain() {
	if len(w.submissions) == 0 || w.drawBool(0.3) {
		w.sendNewCertificate(w.drawUsedKey(), 0)
	} else {
		w.submitAnywhere(drawElement(w.random, w.submissions...))
	}
}

// submitBatch has one coordinator merge several certificates in one batch of events.
func (w *workload) submitBatch() {
	group := w.checker.locateKey(w.drawUsedKey())
	p := w.drawProcess(group)
	if p == nil {
		return
	}
	p.pause(0)
	for range 4 {
		if key := w.drawKey(); w.checker.locateKey(key) == group {
			p.submit(w.addSubmission(key, 0))
		}
	}
}

func (w *workload) readRecord() {
	if p := drawElement(w.random, w.nodes...).findProcess(w.random.Uint64()); p != nil {
		p.readRecord(w.drawUsedKey())
	}
}

func (w *workload) registerCommittee() { w.sendUpdate(w.addCommittee().update) }

func formatParentID(number int) string { return fmt.Sprintf("image-%d", number) }

func (w *workload) buildParentUpdate(childCount int) *registry.Update {
	w.parentCount++
	return buildParentUpdate(formatParentID(w.parentCount), w.drawSubset(workloadSigners, childCount))
}

func (w *workload) declareParent() { w.sendUpdate(w.buildParentUpdate(2)) }

func (w *workload) sealRounds() {
	key := w.drawUsedKey()
	ranges := []registry.Range{{Committee: key.Committee, Epoch: key.Epoch, ThroughRound: key.Round}}
	w.sendUpdate(&registry.Update{Seals: ranges, Prunes: drawElement(w.random, nil, ranges, ranges)})
}

// raceUpdates makes several registry processes propose different entries at once.
func (w *workload) raceUpdates() {
	for _, owner := range w.getOwners(topology.RegistryGroup) {
		for _, d := range owner.disks {
			if d.process != nil && (len(owner.disks) > 1 || w.drawBool(0.4)) {
				d.process.proposeUpdate(w.buildParentUpdate(0))
			}
		}
	}
}
