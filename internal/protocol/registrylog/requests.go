package registrylog

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// maxSignedUpdateBytes allows for the envelope and the signature around an update.
const maxSignedUpdateBytes = registry.MaxUpdateBytes + authority.MaxOverheadBytes

// waiter is a caller that waits for a condition on the log.
type waiter struct {
	subject  string
	deadline time.Time
	poll     func() (isDone bool, err error)
	done     func(error)
	// newUpdate is set while the waiter has an update to propose.
	newUpdate authority.Signed
	// extension is that of an entry with newUpdate.
	extension registry.Extension
	// maxRestoreID is the highest restore ID of the registry group after which newUpdate may be proposed.
	maxRestoreID uint64
}

func (l *Log) addWaiter(w *waiter) {
	switch isDone, err := w.poll(); {
	case l.host.Err() != nil:
		// The driver may discard a failed verifier before the waiter's deadline.
		w.done(fmt.Errorf("%w: %w", host.ErrUnavailable, l.host.Err()))
	case l.splitView != nil:
		w.done(fmt.Errorf("%w: %w", host.ErrUnavailable, l.splitView))
	case isDone || err != nil:
		w.done(err)
	case len(l.waiters) >= MaxWaiters:
		w.done(fmt.Errorf("%w: %d requests already wait for the registry log", host.ErrUnavailable, MaxWaiters))
	default:
		l.waiters = append(l.waiters, w)
	}
}

// completeWaiters ends the waiters that check selects. A callback may add one.
func (l *Log) completeWaiters(check func(*waiter) (bool, error)) {
	var completions []func()
	l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool {
		isDone, err := check(w)
		if isDone || err != nil {
			completions = append(completions, func() { w.done(err) })
		}
		return isDone || err != nil
	})
	for _, complete := range completions {
		complete()
	}
}

func (l *Log) pollWaiters() {
	l.completeWaiters(func(w *waiter) (bool, error) { return w.poll() })
}

func (l *Log) expireWaiters() {
	l.completeWaiters(func(w *waiter) (bool, error) {
		if l.host.IsDue(w.deadline) {
			return true, fmt.Errorf("%w: timed out waiting for %s", host.ErrUnavailable, w.subject)
		}
		return false, nil
	})
}

// FailWaiters ends every wait of a failed verifier, which the driver may discard at any time.
func (l *Log) FailWaiters() {
	l.completeWaiters(func(*waiter) (bool, error) { return true, fmt.Errorf("%w: %w", host.ErrUnavailable, l.host.Err()) })
}

// findNewUpdate returns a waiter that has an update to propose, or nil.
func (l *Log) findNewUpdate() *waiter {
	for _, w := range l.waiters {
		// A restore's entry may have arrived since the last poll.
		if w.newUpdate != nil && l.checkNoLaterRestore(w.maxRestoreID) == nil {
			return w
		}
	}
	return nil
}

func (l *Log) checkNoLaterRestore(maxRestoreID uint64) error {
	if id := l.host.Registry.GetRestoreID(topology.RegistryGroup); id > maxRestoreID {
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
	chain, err := l.host.Genesis.Anchor.OpenCurrent(l.GetAuthorityChain(), signed, update)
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
	w.extension, w.maxRestoreID = update.GetExtension(), maxRestoreID
	w.poll = func() (bool, error) {
		// A rotation may arrive while the update waits.
		if err := chain.CheckExtends(l.GetAuthorityChain()); err != nil {
			w.newUpdate = nil
			return false, err
		}
		status, err := l.host.Registry.CheckUpdate(update)
		if err == nil && len(chain) > len(l.host.Registry.GetAuthorityChain()) {
			status = registry.UpdateNew
		}
		w.newUpdate = nil
		if status == registry.UpdateNew {
			if err := l.checkNoLaterRestore(maxRestoreID); err != nil {
				return false, err
			}
			w.newUpdate = signed
		}
		return status == registry.UpdateStored, err
	}
	if _, err := w.poll(); err == nil {
		l.addWaiter(w)
		return
	}
	// The update may rely on an entry that has not reached this owner yet.
	l.Sync(func(err error) {
		if err != nil {
			done(err)
			return
		}
		l.addWaiter(w)
	})
}

// ImportEvidence verifies proofs from outside the mesh and calls done once all
// their signers are quarantined. If one is invalid, none is imported.
func (l *Log) ImportEvidence(proofs []certificate.Evidence, done func(error)) {
	if l.proofs.checker.queuedCount >= maxQueuedProofs {
		done(fmt.Errorf("%w: %d proofs already wait for verification", host.ErrUnavailable, l.proofs.checker.queuedCount))
		return
	}
	l.checkLater(proofs, func(*certificate.Evidence) bool { return true }, func() { l.finishImport(proofs, done) })
	l.startChecks() // a failed verifier is not flushed, and must still answer
}

func (l *Log) finishImport(proofs []certificate.Evidence, done func(error)) {
	for index := range proofs {
		if err := l.checkProof(&proofs[index]); err != nil {
			done(fmt.Errorf("evidence[%d]: %w", index, err))
			return
		}
	}
	l.JoinProofs(l.host.ID, proofs)
	for index := range proofs {
		l.reportProof(&proofs[index])
	}
	poll := func() (bool, error) {
		for len(proofs) > 0 && l.isQuarantined(proofs[0].PublicKey) {
			proofs = proofs[1:]
		}
		return len(proofs) == 0, nil
	}
	l.addWaiter(&waiter{subject: "the evidence to be stored", deadline: l.host.Now.Add(storeTimeout), poll: poll, done: done})
}
