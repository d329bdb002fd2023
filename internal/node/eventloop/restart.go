package eventloop

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// IsDiskFault reports whether an error of New may pass when the disk is repaired.
func IsDiskFault(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, syscall.ENOSPC) ||
		errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EIO)
}

// open replaces the verifier with a new start from the disk.
func (l *Loop) open() error {
	setAsideDirectory, err := finishSetAside(l.FileSystem, l.Node.DataDirectory, time.Now())
	if err != nil {
		return err
	}
	if setAsideDirectory != "" {
		l.Logger.Warn("moved the obsolete store; the node will not read it again", "directory", setAsideDirectory)
	}
	var started *protocol.Verifier // set before any event can run
	store, err := l.openStore(func(err error) { l.post(func() { started.Fail(err) }) })
	if err != nil {
		return err
	}
	if store.GetOrigin() == storage.OriginSalvaged {
		l.Logger.Warn("the data directory was corrupt; kept the records that verify, and copying the rest from peers")
	}
	machine, err := openMachine(l.Node.GetAnchorPath(), host.NewIdentity(l.Node.Genesis, l.Node.ID), l.Logger)
	if err != nil {
		return errors.Join(err, store.Close())
	}
	var seed [32]byte
	cryptorand.Read(seed[:])
	started = protocol.New(protocol.Config{
		Host: host.Config{
			ID: l.Node.ID, Genesis: l.Node.Genesis, Store: store, Environment: environment{l}, Machine: machine,
			Random: rand.New(rand.NewChaCha8(seed)), Logger: l.Logger, Pacing: l.GetPacing(),
		},
		Coordinator:    l.Coordinator,
		AddressBook:    l.initialAddressBook,
		FingerprintKey: l.Node.FingerprintKey,
		KeyGeneration:  l.Node.Credentials.Identity().KeyGeneration,
	}, time.Now())
	if err := started.Err(); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", l.Node.DataDirectory, err), machine.close(), store.Close())
	}
	l.store, l.machine, l.verifier, l.isStoreSetAside = store, machine, started, false
	l.poller.Wake() // for the first Flush
	l.publish()
	return nil
}

// recoverFromFailure restarts the verifier from its disk, as after a crash,
// until the disk works again. Meanwhile the failed one redirects requests.
// It returns only host.ErrSuperseded, which is permanent.
func (l *Loop) recoverFromFailure() error {
	cause := l.verifier.Err()
	if cause == nil || errors.Is(cause, host.ErrSuperseded) {
		return cause
	}
	now := time.Now()
	if l.reopenAt.IsZero() && !errors.Is(cause, host.ErrObsoleteDisk) {
		message := "storage failed; acknowledging nothing until it works again"
		if errors.Is(cause, host.ErrResumed) {
			message = "acknowledging nothing until the node has recovered again"
		}
		l.Logger.Error(message, "error", cause)
		l.reopenAt = now.Add(reopenDelay)
	}
	if now.Before(l.reopenAt) || l.verifier.Coordinator.HasOpenRequests() {
		return nil
	}
	l.reopenAt = time.Time{}
	if err := l.reopen(cause); errors.Is(err, host.ErrSuperseded) {
		return err
	} else if err != nil {
		l.Logger.Error("cannot open the data directory; retrying", "error", err)
		l.reopenAt = now.Add(reopenDelay)
	}
	return nil
}

// reopen replaces the verifier that stopped with cause.
func (l *Loop) reopen(cause error) error {
	l.closeStore()
	if errors.Is(cause, host.ErrObsoleteDisk) && !l.isStoreSetAside {
		l.Logger.Warn("setting the store aside, and refilling the data directory from peers", "reason", cause)
		if err := beginSetAside(l.FileSystem, l.Node.DataDirectory); err != nil {
			return err
		}
		l.isStoreSetAside = true
	}
	return l.open()
}

func (l *Loop) closeStore() {
	if l.store.isClosed {
		return
	}
	if err := errors.Join(l.store.Close(), l.machine.close()); err != nil && l.verifier.Err() == nil {
		l.Logger.Error("cannot close the data directory", "error", err)
	}
}
