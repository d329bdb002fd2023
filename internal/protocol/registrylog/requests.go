package registrylog

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// maxSignedUpdateBytes allows for the envelope and the signature around an update.
const maxSignedUpdateBytes = registry.MaxUpdateBytes + authority.MaxOverheadBytes

// ApplyUpdate proposes a signed update and calls done once it is stored. An
// error that does not wrap host.ErrUnavailable means that it is invalid.
func (l *Log) ApplyUpdate(signed authority.Signed, done func(error)) {
	update := new(registry.Update)
	if len(signed) > maxSignedUpdateBytes {
		done(fmt.Errorf("signedUpdate has %d bytes, at most %d are allowed", len(signed), maxSignedUpdateBytes))
		return
	}
	chain, err := l.host.GetGenesis().Anchor.OpenCurrent(l.GetAuthorityChain(), signed, update)
	if err != nil {
		done(err)
		return
	}
	if !l.isAcceptor() {
		done(fmt.Errorf("%w: %s is not an active owner of the registry group", host.ErrUnavailable, l.host.GetID()))
		return
	}
	w := &waiter{subject: "a majority of the registry group and of each affected group", deadline: l.host.Now().Add(storeTimeout), done: done}
	w.poll = func() (bool, error) {
		// A rotation may arrive while the update waits.
		if err := chain.CheckExtends(l.GetAuthorityChain()); err != nil {
			w.newUpdate = nil
			return false, err
		}
		status, err := l.host.GetRegistry().CheckUpdate(update)
		if err == nil && len(chain) > len(l.host.GetRegistry().GetAuthorityChain()) {
			status = registry.UpdateNew
		}
		w.newUpdate = nil
		if status == registry.UpdateNew {
			w.newUpdate = signed
		}
		return status == registry.UpdateStored, err
	}
	if _, err := w.poll(); err == nil {
		l.waiters.addWaiter(w)
		return
	}
	// The update may rely on an entry that has not reached this owner yet.
	l.Sync(func(err error) {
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
	if err := l.checker.CheckCapacity(); err != nil {
		done(err)
		return
	}
	l.checker.Enqueue(proofs, func(*certificate.Evidence) bool { return true }, func() { l.finishImport(proofs, done) })
	l.checker.StartBatch() // a failed verifier is not flushed, and must still answer
}

func (l *Log) finishImport(proofs []certificate.Evidence, done func(error)) {
	if err := l.proofs.Import(proofs); err != nil {
		done(err)
		return
	}
	poll := func() (bool, error) {
		for len(proofs) > 0 && isQuarantined(l.host.GetRegistry(), proofs[0].PublicKey) {
			proofs = proofs[1:]
		}
		return len(proofs) == 0, nil
	}
	l.waiters.addWaiter(&waiter{subject: "the evidence to be stored", deadline: l.host.Now().Add(storeTimeout), poll: poll, done: done})
}

func isQuarantined(state *registry.Reader, signer certificate.PublicKey) bool {
	logged := state.FindEvidence(signer)
	return logged != nil && logged.Stored
}

// Sync calls done once the local log holds every entry that was chosen before
// this call, or with host.ErrUnavailable.
func (l *Log) Sync(done func(error)) { l.reader.startRead(syncTimeout, done) }

// SyncEvidence is SyncComplete with the timeout of Sync.
func (l *Log) SyncEvidence(done func(error)) { l.SyncComplete(syncTimeout, done) }

// SyncComplete is Sync for a reader that reports what the log lacks, with a timeout of at most
// syncTimeout. It also fails during a restore of the registry group, which replays lost
// epochs and imports lost proofs before its entry.
func (l *Log) SyncComplete(timeout time.Duration, done func(error)) {
	l.reader.startRead(timeout, func(err error) {
		if restoreID := l.reader.getRestoreID(); err == nil && l.host.GetRegistry().GetRestoreID(topology.RegistryGroup) < restoreID {
			err = fmt.Errorf("%w: restore %d of the registry group has not finished, so epochs and evidence may be missing", host.ErrUnavailable, restoreID)
		}
		done(err)
	})
}
