package eventloop

import (
	"errors"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/node/anchor"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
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
	// isStoreSetAside keeps a repeated reopen from moving the new store too.
	isStoreSetAside bool
	// loaded or loadErr is set once the disk was reopened, or that has failed.
	loaded  *loadedVerifier
	loadErr error
}

// disk is the open files of one start of the verifier.
type disk struct {
	store  *committingStore
	anchor *anchor.File
}

func (d disk) closeFiles() error { return errors.Join(d.store.Close(), d.anchor.Close()) }

// openDisk may run off the loop.
func (l *Loop) openDisk() (disk, error) {
	setAsideDirectory, err := finishSetAside(l.FileSystem, l.Node.DataDirectory, time.Now())
	if err != nil {
		return disk{}, err
	}
	if setAsideDirectory != "" {
		l.Logger.Warn("moved the obsolete store; the node will not read it again", "directory", setAsideDirectory)
	}
	store, err := l.openStore()
	if err != nil {
		return disk{}, err
	}
	if store.GetOrigin() == storage.OriginSalvaged {
		l.Logger.Warn("the data directory was corrupt; kept the records that verify, and copying the rest from peers")
	}
	anchorFile, err := l.openAnchor()
	if err != nil {
		return disk{}, errors.Join(err, store.Close())
	}
	return disk{store, anchorFile}, nil
}

// recoverFromFailure restarts the verifier from its disk, as after a crash,
// until the disk works again. Meanwhile the failed one redirects requests.
// It returns only host.ErrSuperseded, which is permanent.
func (l *Loop) recoverFromFailure() error {
	cause := l.verifier.Err()
	if cause == nil || l.blockingCalls.unfinishedCount > 0 {
		return nil
	}
	if errors.Is(cause, host.ErrSuperseded) {
		return cause
	}
	r, now := &l.restart, time.Now()
	if r.reopenAt.IsZero() && !errors.Is(cause, host.ErrObsoleteDisk) {
		message := "storage failed; acknowledging nothing until it works again"
		if errors.Is(cause, host.ErrResumed) {
			message = "acknowledging nothing until the node has recovered again"
		}
		l.Logger.Error(message, "error", cause)
		r.reopenAt = now.Add(reopenDelay)
		if errors.Is(cause, storage.ErrCorrupt) {
			r.reopenAt = now // The repair runs while the open requests time out.
		}
	}
	if r.loaded == nil && r.loadErr == nil {
		if now.Before(r.reopenAt) {
			return nil
		}
		l.reopenDisk(cause)
	}
	if l.verifier.Intake.HasOpenRequests() {
		return nil
	}
	if err := l.startVerifier(r.loaded, r.loadErr); errors.Is(err, host.ErrSuperseded) {
		return err
	} else if err != nil {
		l.Logger.Error("cannot open the data directory; retrying", "error", err)
		r.loaded, r.loadErr = nil, nil
		r.reopenAt = now.Add(reopenDelay)
	}
	return nil
}

// reopenDisk sets l.restart.loaded or loadErr. The verifier that stopped with cause keeps answering if that
// takes long, as a salvage or a large registry does.
func (l *Loop) reopenDisk(cause error) {
	closeDisk := l.detachDisk()
	isStoreSetAside, addressBook := l.restart.isStoreSetAside, l.initialAddressBook
	var loaded *loadedVerifier
	l.blockingCalls.runCall(func() (err error) {
		closeDisk()
		if errors.Is(cause, host.ErrObsoleteDisk) && !isStoreSetAside {
			l.Logger.Warn("setting the store aside, and refilling the data directory from peers", "reason", cause)
			if err := beginSetAside(l.FileSystem, l.Node.DataDirectory); err != nil {
				return err
			}
			isStoreSetAside = true
		}
		loaded, err = l.loadVerifier(addressBook)
		return err
	}, func(err error) {
		l.restart.isStoreSetAside = isStoreSetAside
		l.restart.loaded, l.restart.loadErr = loaded, err
	})
}

// detachDisk ends the loop's use of the open files. Its result closes them, and may run off the loop.
func (l *Loop) detachDisk() (closeDisk func()) {
	if l.store.isDetached {
		return func() {}
	}
	l.store.detachPoller()
	detached, hasFailed := disk{l.store, l.machine.anchor}, l.verifier.Err() != nil
	return func() {
		if err := detached.closeFiles(); err != nil && !hasFailed {
			l.Logger.Error("cannot close the data directory", "error", err)
		}
	}
}
