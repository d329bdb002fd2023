package eventloop

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/admission"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// loadedVerifier is a start of the verifier that the loop does not run yet.
type loadedVerifier struct {
	disk        disk
	machine     *machine
	environment *environment
	verifier    *protocol.Verifier
}

// environment implements host.Environment. While loop is nil it defers the calls, because they need the loop's state.
type environment struct {
	loop          *Loop
	deferredCalls []func()
}

func (e *environment) Send(to host.Peer, message wire.Encoded) {
	if e.loop == nil {
		retained := bytes.Clone(message)
		e.deferredCalls = append(e.deferredCalls, func() { e.Send(to, retained) })
		return
	}
	e.loop.network.send(to, message)
}

func (e *environment) Offload(kind host.WorkKind, work, done func()) {
	if e.loop == nil {
		e.deferredCalls = append(e.deferredCalls, func() { e.Offload(kind, work, done) })
		return
	}
	e.loop.offloadWork(kind, work, done)
}

// attachLoop makes the deferred calls, and passes later ones on at once.
func (e *environment) attachLoop(l *Loop) {
	e.loop = l
	for _, call := range e.deferredCalls {
		call()
	}
	e.deferredCalls = nil
}

// loadVerifier opens the disk and reads the registry from it. It may run off the loop.
func (l *Loop) loadVerifier(addressBook authority.Signed) (*loadedVerifier, error) {
	opened, err := l.openDisk()
	if err != nil {
		return nil, err
	}
	loaded := &loadedVerifier{disk: opened, environment: new(environment), machine: &machine{Hypervisor: l.hypervisor, anchor: opened.anchor}}
	var seed [32]byte
	cryptorand.Read(seed[:])
	loaded.verifier = protocol.New(protocol.Config{
		Host: host.Config{
			ID: l.Node.ID, Genesis: l.Node.Genesis, Store: opened.store, Environment: loaded.environment, Machine: loaded.machine,
			Random: rand.New(rand.NewChaCha8(seed)), Logger: l.Logger, Pacing: l.GetPacing(),
		},
		Intake:         l.Intake,
		Signer:         l.Node.Credentials,
		AddressBook:    addressBook,
		FingerprintKey: l.Node.FingerprintKey,
		KeyGeneration:  l.Node.Credentials.Identity().KeyGeneration,
	}, time.Now())
	if err := loaded.verifier.Err(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", l.Node.DataDirectory, err), opened.closeFiles())
	}
	return loaded, nil
}

// startVerifier replaces the verifier with the result of loadVerifier.
func (l *Loop) startVerifier(loaded *loadedVerifier, loadErr error) error {
	if loadErr != nil {
		return loadErr
	}
	store := loaded.disk.store
	if err := store.attachPoller(l.poller); err != nil {
		store.detachPoller()
		return errors.Join(err, loaded.disk.closeFiles())
	}
	l.store = store
	l.machine = loaded.machine
	l.machine.loop = l
	l.verifier = loaded.verifier
	l.verifier.Intake.GetPolicy().ReleaseAll(admission.Lookups) // those of the failed verifier
	l.restart = restartState{}
	l.poller.Wake() // for the first Flush
	l.publish()
	loaded.environment.attachLoop(l)
	return nil
}
