package simulation

import (
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

func (w *workload) raceSeal() {
	key := w.drawKey()
	w.raceUpdate(key, &registry.Update{Seals: []registry.Range{{Committee: key.Committee, Epoch: key.Epoch, ThroughRound: key.Round}}})
}

// revokeSigner revokes a signer of a new certificate.
func (w *workload) revokeSigner() {
	submitted := w.addSubmission(w.drawKey(), 0)
	w.raceUpdate(submitted.key, buildRevokeUpdate(w.drawSubset(submitted.valid|submitted.forged, 1)))
}

// runPendingRevocation blocks the barrier of a revocation for longer than requests wait for it.
func (w *workload) runPendingRevocation() {
	const duration = 1500 * time.Millisecond
	added := w.addCommittee()
	w.applyUpdate(added.update)
	w.end = w.now + duration
	w.network.dropPackets(func(p *packet) bool { return hasType[*wire.BarrierReply](p) || hasType[*wire.RelayReply](p) })
	minimal := submission{key: certificate.Key{Committee: added.Name, Epoch: added.Epoch}, valid: w.drawSubset(added.members, added.Threshold)}
	w.submissions = append(w.submissions, minimal)
	w.raceUpdate(minimal.key, buildRevokeUpdate(w.drawSubset(minimal.valid, 1)))
	w.schedule(200*time.Millisecond, func() { w.submitAnywhere(minimal) })
	w.runFor(duration)
	w.repairAndCompareVerdicts()
}

// raceUpdate submits certificates for key while update spreads, and delays the
// registry log to some of its owners. Their votes then mix with those that have the update.
func (w *workload) raceUpdate(key certificate.Key, update *registry.Update) {
	const duration = 100 * time.Millisecond
	lagging := slices.DeleteFunc(slices.Clone(w.getOwners(w.checker.locateKey(key))), func(*node) bool { return w.drawBool(0.4) })
	outage := w.network.dropPackets(func(p *packet) bool {
		return hasType[*wire.LogEntries](p) && slices.Contains(lagging, w.nodes[p.to.Node])
	})
	w.schedule(duration, func() { w.network.removeFilter(outage) })
	w.sendUpdate(update)
	for range 4 {
		submitted := w.addSubmission(key, 0)
		if w.drawBool(0.5) {
			submitted.valid = w.drawSubset(submitted.valid, 1)
		}
		w.schedule(min(w.drawDuration(duration), w.end-w.now), func() { w.submitAnywhere(submitted) })
	}
}
