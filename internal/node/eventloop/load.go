package eventloop

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/node/anchor"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// loadedVerifier is a start of the verifier that the loop does not run yet.
type loadedVerifier struct {
	store       *committingStore
	environment *deferringEnvironment
	verifier    *protocol.Verifier
}

// deferringEnvironment implements host.Environment. It defers the calls until attachLoop, because they need the loop's state.
type deferringEnvironment struct {
	environment
	deferredCalls []func()
}

func (e *deferringEnvironment) Send(to host.Peer, message wire.Encoded) {
	if e.loop == nil {
		retained := bytes.Clone(message)
		e.deferredCalls = append(e.deferredCalls, func() { e.Send(to, retained) })
		return
	}
	e.environment.Send(to, message)
}

func (e *deferringEnvironment) Offload(kind host.WorkKind, work, done func()) {
	if e.loop == nil {
		e.deferredCalls = append(e.deferredCalls, func() { e.Offload(kind, work, done) })
		return
	}
	e.environment.Offload(kind, work, done)
}

func (e *deferringEnvironment) attachLoop(l *Loop) {
	e.loop = l
	for _, call := range e.deferredCalls {
		call()
	}
	e.deferredCalls = nil
}

// loadVerifier opens the disk and reads the registry from it. It may run off the loop.
func (l *Loop) loadVerifier(addressBook, unadoptedBook authority.Signed) (*loadedVerifier, error) {
	setAsideDirectory, err := finishSetAside(l.FileSystem, l.Node.DataDirectory, time.Now())
	if err != nil {
		return nil, err
	}
	if setAsideDirectory != "" {
		l.Logger.Warn("moved the obsolete store; the node keeps only its evidence", "directory", setAsideDirectory)
	}
	legacyFile, err := anchor.ReadLegacyFile(l.Node.GetAnchorPath(), l.getIdentity())
	if err != nil {
		return nil, err
	}
	store, err := l.openStore()
	if err != nil {
		return nil, err
	}
	if store.GetOrigin() == storage.OriginSalvaged {
		l.Logger.Warn("the data directory was corrupt; kept the records that verify, and copying the rest from peers")
	}
	loaded := &loadedVerifier{store: store, environment: new(deferringEnvironment)}
	var seed [32]byte
	cryptorand.Read(seed[:])
	loaded.verifier = protocol.New(protocol.Config{
		Host: host.Config{
			ID: l.Node.ID, Genesis: l.Node.Genesis, Store: store, Environment: loaded.environment,
			Machine: l.newMachine(store, legacyFile), Archive: reserveReleasingArchive{l},
			Random: rand.New(rand.NewChaCha8(seed)), Logger: l.Logger, Pacing: l.GetPacing(),
		},
		Coordinator:          l.Coordinator,
		AddressBook:          addressBook,
		UnadoptedAddressBook: unadoptedBook,
		FingerprintKey:       l.Node.FingerprintKey,
		Key:                  describeKey(l.Node.Credentials.GetLeaf(), l.Node.Credentials.Identity()),
		InheritedProofs:      readSetAsideProofs(l.Node.DataDirectory, l.Logger),
		RequiredRestoreID:    l.restart.requiredRestoreID,
		MemoryAnchor:         l.restart.memoryAnchor,
	}, time.Now())
	if err := loaded.verifier.Err(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", l.Node.DataDirectory, err), store.Close())
	}
	l.resizeReserve(store)
	loaded.verifier.IsDiskFull = l.reserve.isDiskFull.Load()
	return loaded, nil
}

// startVerifier replaces the verifier with loaded.
func (l *Loop) startVerifier(loaded *loadedVerifier) {
	l.store, l.verifier, l.restart = loaded.store, loaded.verifier, restartState{}
	if descriptor, hasDescriptor := l.store.GetCommitDescriptor(); hasDescriptor {
		if err := l.poller.WatchDescriptor(descriptor, func() {}); err != nil {
			l.verifier.Fail(fmt.Errorf("watch the store's commits: %w", err))
		}
	}
	l.poller.Wake() // for the first Flush
	l.publish()
	loaded.environment.attachLoop(l)
}
