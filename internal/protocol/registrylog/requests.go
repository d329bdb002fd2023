package registrylog

import (
	"fmt"
	"math"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// maxSignedUpdateBytes allows for the envelope and the signature around an update.
const maxSignedUpdateBytes = registry.MaxUpdateBytes + authority.MaxOverheadBytes

// FailWaiters ends every wait of a failed verifier, which the driver may discard at any time.
func (l *Log) FailWaiters() { l.waiters.failWaiters() }

func checkNoLaterRestore(state *registry.State, maxRestoreID uint64) error {
	if id := state.Groups.GetRestoreID(topology.RegistryGroup); id > maxRestoreID {
		return fmt.Errorf("the update was checked before restore %d of group %d, so its epochs may have been in use before a rollback", id, topology.RegistryGroup)
	}
	return nil
}

// ApplyUpdate proposes a signed update and calls done once it is stored. An
// error that does not wrap host.ErrUnavailable means that it is invalid.
func (l *Log) ApplyUpdate(signed authority.Signed, done func(error)) {
	l.ApplyUpdateUnlessRestored(signed, math.MaxUint64, done)
}

// ApplyUpdateUnlessRestored is ApplyUpdate that fails if the update would follow a restore of the registry group above
// maxRestoreID. A value is proposed for one index, whose whole prefix the proposer has, so no restore can come between.
func (l *Log) ApplyUpdateUnlessRestored(signed authority.Signed, maxRestoreID uint64, done func(error)) {
	update := new(registry.Update)
	if len(signed) > maxSignedUpdateBytes {
		done(fmt.Errorf("signedUpdate has %d bytes, at most %d are allowed", len(signed), maxSignedUpdateBytes))
		return
	}
	chain, err := l.host.Genesis.Anchor.OpenCurrent(l.Members.GetAuthorityChain(), signed, update)
	if err != nil {
		done(err)
		return
	}
	for _, restore := range update.Restores {
		if err := registry.CheckRestoreValue("the restore ID", restore.ID, l.host.Now); err != nil {
			done(err)
			return
		}
	}
	if !l.isAcceptor() {
		done(fmt.Errorf("%w: %s is not an active owner of the registry group", host.ErrUnavailable, l.host.ID))
		return
	}
	w := &waiter{subject: "a majority of the registry group and of each affected group", deadline: l.host.Now.Add(storeTimeout), done: done}
	w.extension, w.maxRestoreID, w.bindings = update.GetExtension(), maxRestoreID, &bindingQuery{host: l.host, update: update}
	w.poll = func() (bool, error) {
		// A rotation may arrive while the update waits.
		if err := chain.CheckExtends(l.Members.GetAuthorityChain()); err != nil {
			w.newUpdate = nil
			return false, err
		}
		status, err := l.host.Registry.CheckUpdate(update)
		if err == nil && len(chain) > len(l.host.Registry.GetAuthorityChain()) {
			status = registry.UpdateNew
		}
		w.newUpdate = nil
		if status == registry.UpdateNew {
			if err := checkNoLaterRestore(l.host.Registry, maxRestoreID); err != nil {
				return false, err
			}
			w.newUpdate = signed
		}
		return status == registry.UpdateStored, err
	}
	if _, err := w.poll(); err == nil {
		l.waiters.addWaiter(w)
		return
	}
	// The update may rely on an entry that has not reached this owner yet.
	l.Syncer.Sync(func(err error) {
		if err != nil {
			done(err)
			return
		}
		l.waiters.addWaiter(w)
	})
}

// ImportEvidence verifies proofs from outside the mesh and calls done once all
// their signers are quarantined. If one is invalid, none is imported.
func (l *Log) ImportEvidence(proofs []certificate.Evidence, done func(error)) {
	poll := func() (bool, error) {
		for len(proofs) > 0 && l.isQuarantined(proofs[0].PublicKey) {
			proofs = proofs[1:]
		}
		return len(proofs) == 0, nil
	}
	l.Proofs.ImportProofs(proofs, func(err error) {
		if err != nil {
			done(err)
			return
		}
		l.waiters.addWaiter(&waiter{subject: "the evidence to be stored", deadline: l.host.Now.Add(storeTimeout), poll: poll, done: done})
	})
}

func (l *Log) isQuarantined(signer certificate.PublicKey) bool {
	logged := l.host.Registry.Signers.FindEvidence(signer)
	return logged != nil && logged.Stored
}
