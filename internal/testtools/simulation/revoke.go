package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// buildRevokeUpdate revokes a signer or a parent. It declares id too, so that it is valid before the update that gives id a key or children.
func buildRevokeUpdate(id string) *registry.Update {
	return &registry.Update{Lineage: []registry.Declaration{{ID: id}}, RevokedSigners: []string{id}}
}

// selectRevoked returns the signers that the updates of f revoke, by their own ID or by a parent's.
func (f *facts) selectRevoked() (revoked signerSet) {
	var ids []string
	for _, update := range f.updates {
		ids = append(ids, update.RevokedSigners...)
	}
	isRevoked := func(id string) bool { return slices.Contains(ids, id) }
	for _, update := range f.updates {
		for _, declaration := range update.Lineage {
			isSigner := slices.ContainsFunc(signers, func(s signer) bool { return s.id == declaration.ID })
			if isSigner && (isRevoked(declaration.ID) || slices.ContainsFunc(declaration.Parents, isRevoked)) {
				revoked |= findSignerByID(declaration.ID)
			}
		}
	}
	return revoked
}

// addStoredRevocations extends the promise to each signer that an answer may show as revoked. That can precede the
// model's facts, because one barrier covers both a parent and the parent's revocation.
func (k *checker) addStoredRevocations() {
	graph := k.log.Lineage()
	for node, revocation := range k.log.Signers.GetLineageRevocations(0) {
		if publicKey, isSigner := graph.GetPublicKey(node); isSigner && revocation.Stored {
			k.stored.revoked |= findSignerByKey(publicKey)
		}
	}
	if unjustified := k.stored.revoked &^ k.logged.revoked; unjustified != 0 {
		reportViolation("revocation", "signer %d is revoked, but no update names it or one of its parents", unjustified.First())
	}
}

// runRevocations repeats the faults while the authority revokes signers and parents.
func (w *workload) runRevocations() {
	w.requiredKinds = []func(*workload){(*workload).revokeSigner, (*workload).revokeParent, (*workload).declareParent}
	w.runFaults()
	w.requiredKinds = nil
}

func (w *workload) revokeSigner() {
	w.sendUpdate(buildRevokeUpdate(signers[w.drawSubset(workloadSigners, 1).First()].id))
}

// revokeParent draws an earlier parent, or the next one.
func (w *workload) revokeParent() {
	w.sendUpdate(buildRevokeUpdate(formatParentID(1 + w.random.IntN(w.parentCount+1))))
}
