package eventloop

import (
	"errors"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// IsDiskFault reports whether an error of New may pass when the disk is repaired.
func IsDiskFault(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, syscall.ENOSPC) ||
		errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
}

// restartState is the progress of the replacement of a failed verifier.
type restartState struct {
	reopenAt time.Time
	// isUrgent lets the reopen start before reopenAt, once the failed verifier has answered all requests.
	isUrgent bool
	// isStoreSetAside keeps a repeated reopen from moving the new store too. A running reopen owns it.
	isStoreSetAside bool
	// requiredRestoreID has made that store obsolete, or is 0. A running reopen owns it.
	requiredRestoreID uint64
	// findings are those of the failed store, for the next one. A running reopen owns them.
	findings storage.Findings
	// memoryAnchor is that of the failed verifier. A running reopen reads it.
	memoryAnchor recovery.MemoryAnchor
	// result is not nil while a reopen runs.
	result chan reopenResult
}

type reopenResult struct {
	loaded *loadedVerifier
	err    error
}

// recoverFromFailure restarts the verifier from its disk, as after a crash,
// until the disk works again. Meanwhile the failed one redirects requests.
// It returns only host.ErrSuperseded, which is permanent.
func (l *Loop) recoverFromFailure() error {
	cause := l.verifier.Err()
	if cause == nil || errors.Is(cause, host.ErrSuperseded) {
		return cause
	}
	r, now := &l.restart, time.Now()
	if r.reopenAt.IsZero() && !errors.Is(cause, host.ErrObsoleteDisk) {
		message := "storage failed; acknowledging nothing until it works again"
		if errors.Is(cause, storage.ErrLaterFrame) || errors.Is(cause, host.ErrResumed) {
			message = "acknowledging nothing until the node has recovered again"
		}
		l.Logger.Error(message, "error", cause)
		// A salvage ends a corruption, so only a repeated failure waits.
		r.isUrgent = errors.Is(cause, storage.ErrCorrupt) && now.Sub(l.lastFailureTime) > 2*reopenDelay
		r.reopenAt, l.lastFailureTime = now.Add(reopenDelay), now
	}
	if requests := l.verifier.Coordinator; now.Before(r.reopenAt) && (!r.isUrgent || requests.IsBusy()) || requests.HasOpenRequests() {
		return nil
	}
	if r.result == nil {
		l.startReopen(cause)
	}
	if len(r.result) == 0 {
		return nil
	}
	result := <-r.result
	r.result = nil
	switch {
	case result.err == nil:
		l.startVerifier(result.loaded)
	case errors.Is(result.err, host.ErrSuperseded):
		return result.err
	default:
		l.Logger.Error("cannot open the data directory; retrying", "error", result.err)
		r.reopenAt, r.isUrgent = now.Add(reopenDelay), false
	}
	return nil
}

// startReopen loads the next verifier off the loop. The one that stopped with cause keeps
// answering if that takes long, as a salvage or a stalled disk does.
func (l *Loop) startReopen(cause error) {
	closeStore, addressBook, unadoptedBook, results := l.detachStore(), l.initialAddressBook, l.unadoptedAddressBook, make(chan reopenResult, 1)
	l.restart.result, l.restart.memoryAnchor = results, l.verifier.Recovery.GetMemoryAnchor()
	l.diskWork.Go(func() {
		closeStore()
		l.releaseReserve(cause)
		result := reopenResult{err: l.setAsideObsoleteStore(cause)}
		if result.err == nil {
			result.loaded, result.err = l.loadVerifier(addressBook, unadoptedBook)
		}
		l.releaseReserve(result.err)
		results <- result
		l.poller.Wake()
	})
}

func (l *Loop) setAsideObsoleteStore(cause error) error {
	if !errors.Is(cause, host.ErrObsoleteDisk) || l.restart.isStoreSetAside {
		return nil
	}
	l.Logger.Warn("setting the store aside, and refilling the data directory from peers", "reason", cause)
	if obsolete, isObsoleteLog := errors.AsType[*registrylog.ObsoleteLogError](cause); isObsoleteLog {
		l.restart.requiredRestoreID = obsolete.RestoreID
	}
	err := beginSetAside(l.FileSystem, l.Node.DataDirectory, cause)
	l.restart.isStoreSetAside = err == nil
	return err
}

// detachStore ends the loop's use of the store. Its result closes the store, and may run off the loop.
func (l *Loop) detachStore() (closeStore func()) {
	store, hasFailed := l.store, l.verifier.Err() != nil
	if store.isDetached {
		return func() {}
	}
	store.isDetached = true
	return func() {
		err := store.Close()
		if errors.Is(err, storage.ErrLaterFrame) {
			l.restart.findings = storage.JournalMismatched
		}
		if err != nil && !hasFailed {
			l.Logger.Error("cannot close the data directory", "error", err)
		}
	}
}

// closeFiles closes the store and the signals, after any reopen.
func (l *Loop) closeFiles() {
	l.diskWork.Wait()
	if l.restart.result != nil {
		if result := <-l.restart.result; result.err == nil {
			_ = result.loaded.store.Close() // That verifier has acknowledged nothing.
		}
	}
	if l.store != nil {
		l.detachStore()()
	}
	if l.signals != nil {
		if err := l.signals.close(); err != nil {
			l.Logger.Error("cannot close the hypervisor's devices", "error", err)
		}
	}
}
