// Package eventloop runs a verifier's state machines on a real clock, disk and
// network. One goroutine owns the verifier. In each pass it reads and decrypts the
// connections that have input, checks signatures, submits the commit and writes the
// replies, so a request wakes it twice: for the packet and for the disk. It hands work
// to other goroutines only when it falls behind (offload.go).
package eventloop

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// reopenDelay lets the open requests of a failed verifier time out.
const reopenDelay = coordinator.RequestTimeout + 100*time.Millisecond

// Config holds a loop's inputs.
type Config struct {
	Node        *config.Node
	FileSystem  storage.FS
	Coordinator coordinator.Config
	Logger      *slog.Logger
}

// Loop is the event loop of one node. Its methods are safe for concurrent use
// unless they say otherwise.
type Loop struct {
	Config
	poller *transport.Poller
	// Handshakes limits the TLS handshakes of all ports.
	Handshakes *transport.HandshakeLimiter
	inbox      inbox
	published  publishedState
	network    network
	workers    workers

	store     *committingStore
	machine   *machine
	verifier  *protocol.Verifier
	reopenAt  time.Time
	unflushed []*transport.Conn
	events    []event
	// lastHTTPRequest is when Verify last passed a request.
	lastHTTPRequest time.Time
	// isStoreSetAside keeps a repeated reopen from moving the new store too.
	isStoreSetAside bool
	// initialAddressBook is the book from which the next verifier starts.
	initialAddressBook authority.Signed
}

// New opens the node's store and loads its verifier. ctx ends the loop and its
// connections. Nothing is sent before Run.
func New(ctx context.Context, config Config) (*Loop, error) {
	poller, err := transport.NewPoller()
	if err != nil {
		return nil, err
	}
	l := &Loop{Config: config, poller: poller, workers: newWorkers(), initialAddressBook: config.Node.SignedAddressBook}
	l.Handshakes, poller.BeforeFrames = transport.NewHandshakeLimiter(l.waitForPass), l.startRead
	l.inbox.initialize(poller.Wake)
	l.network.initialize(ctx, l)
	if err := l.open(); err != nil {
		poller.Close()
		return nil, err
	}
	return l, nil
}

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

// Run processes events until ctx ends or the node is superseded.
func (l *Loop) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, l.poller.Wake)()
	for ctx.Err() == nil {
		if l.canBlockThread() {
			l.store.waitForFastCommit(l.workers.readInterval)
		}
		l.poller.Poll(l.verifier.GetNextTick())
		l.handleEvents()
		l.finishPass()
		if err := l.recoverFromFailure(); err != nil {
			return err
		}
	}
	return nil
}

// canBlockThread reports whether the loop has no computation to run or collect, and
// no HTTP handler is likely to need the thread.
func (l *Loop) canBlockThread() bool {
	return len(l.workers.pending) == 0 && l.workers.runningCount == 0 && l.verifier.Now.Sub(l.lastHTTPRequest) > loadInterval
}

// Close releases the store and the connections. Run must not be running.
func (l *Loop) Close() {
	l.closeStore()
	l.poller.Close()
	l.inbox.close()
}

// startBatch must run after an event has arrived, and before the verifier handles it.
func (l *Loop) startBatch() { l.verifier.StartBatch(time.Now()) }

func (l *Loop) startRead() {
	l.workers.readCount++
	l.startBatch()
}

// handleEvents handles what did not come from a connection.
func (l *Loop) handleEvents() {
	v := l.verifier
	l.events = l.inbox.take(l.events)
	durableEnd := l.store.collectCommit()
	l.startBatch()
	if v.Err() == nil {
		if err := l.machine.relinkAnchor(v.Now); err != nil {
			v.Fail(err)
		}
	}
	l.workers.updateLoad(v.Now)
	if durableEnd > v.GetDurableEnd() {
		v.HandleDurable(durableEnd)
	}
	for index, e := range l.events {
		if e.request == nil {
			e.run()
			continue
		}
		if index+1 < len(l.events) {
			prefetch.Value(l.events[index+1].request)
		}
		l.lastHTTPRequest = v.Now
		v.Coordinator.Verify(e.request)
	}
}

// finishPass sends the replies that are ready before it checks new signatures.
func (l *Loop) finishPass() {
	l.flushVerifier()
	if l.runCPUWork() {
		l.flushVerifier()
		l.deferCPUWork()
	}
}

func (l *Loop) flushVerifier() {
	l.verifier.Flush()
	l.publish()
	flush := (*transport.Conn).Flush
	if len(l.unflushed) > 0 && l.isBehind() {
		flush = (*transport.Conn).ScheduleFlush
	}
	for _, conn := range l.unflushed {
		flush(conn)
	}
	clear(l.unflushed)
	l.unflushed = l.unflushed[:0]
}

// NewConn returns a connection whose handler runs on the loop.
func (l *Loop) NewConn(protocol *transport.Protocol) *transport.Conn {
	return l.poller.NewConn(protocol)
}

// GetVerifier returns the current start of the node. Call it only on the loop.
func (l *Loop) GetVerifier() *protocol.Verifier { return l.verifier }

// FlushLater flushes conn at the end of the pass. Call it only on the loop.
func (l *Loop) FlushLater(conn *transport.Conn) { l.unflushed = append(l.unflushed, conn) }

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

func (l *Loop) post(run func()) { l.inbox.add(event{run: run}) }

// Verify hands request to the coordinator. It blocks while the loop is behind, so never call it on the loop.
func (l *Loop) Verify(request *coordinator.Request) { l.inbox.addBounded(event{request: request}) }

// Submit runs handle on the loop. It blocks like Verify.
func (l *Loop) Submit(handle func(v *protocol.Verifier)) {
	l.inbox.addBounded(event{run: func() { handle(l.verifier) }})
}

// waitForPass returns once the loop has read its connections.
func (l *Loop) waitForPass(ctx context.Context) error {
	_, err := Call(ctx, l, func(_ *protocol.Verifier, done func(struct{}, error)) { done(struct{}{}, nil) })
	return err
}

// Call runs start on the loop, and waits until it calls done or ctx ends.
func Call[T any](ctx context.Context, l *Loop, start func(v *protocol.Verifier, done func(T, error))) (T, error) {
	type outcome struct {
		value T
		err   error
	}
	finished := make(chan outcome, 1)
	l.Submit(func(v *protocol.Verifier) { start(v, func(value T, err error) { finished <- outcome{value, err} }) })
	select {
	case result := <-finished:
		return result.value, result.err
	case <-ctx.Done():
		return *new(T), ctx.Err()
	}
}
