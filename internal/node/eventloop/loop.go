// Package eventloop runs a verifier's state machines on a real clock, disk and
// network. One goroutine owns the verifier. It takes all waiting events at
// once, so under load their writes share one fsync and their messages share one
// system call per connection, and when idle nothing waits for a batch.
package eventloop

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/operations/deployment"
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
	Node        *deployment.NodeConfig
	FileSystem  storage.FS
	Coordinator coordinator.Config
	Logger      *slog.Logger
}

// Loop is the event loop of one node. Its methods are safe for concurrent use
// unless they say otherwise.
type Loop struct {
	Config
	inbox     inbox
	published publishedState
	network   network
	// copySlots keeps copies off half of the threads. Go polls the network only
	// every 10 ms while all of them are busy.
	copySlots chan struct{}

	store     *storage.Store
	machine   *machine
	verifier  *protocol.Verifier
	reopenAt  time.Time
	unflushed []*transport.Conn
	cpuWork   []offload
	// isStoreSetAside keeps a repeated reopen from moving the new store too.
	isStoreSetAside bool
}

type offload struct{ work, done func() }

// New opens the node's store and loads its verifier. ctx ends the loop and its
// connections. Nothing is sent before Run.
func New(ctx context.Context, config Config) (*Loop, error) {
	l := &Loop{Config: config, copySlots: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 2))}
	l.inbox.initialize()
	l.network.initialize(ctx, l)
	return l, l.open()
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
	store, err := storage.Open(l.Node.DataDirectory, storage.Options{
		FS:        l.FileSystem,
		OnDurable: func(end storage.Position) { l.post(func() { started.HandleDurable(end) }) },
		OnFailure: func(err error) { l.post(func() { started.Fail(err) }) },
	})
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
			Random: rand.New(rand.NewChaCha8(seed)), Logger: l.Logger,
		},
		Coordinator:    l.Coordinator,
		AddressBook:    l.Node.SignedAddressBook,
		FingerprintKey: l.Node.FingerprintKey,
		KeyGeneration:  l.Node.Credentials.Identity().KeyGeneration,
	}, time.Now())
	if err := started.Err(); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", l.Node.DataDirectory, err), machine.close(), store.Close())
	}
	l.store, l.machine, l.verifier, l.isStoreSetAside = store, machine, started, false
	l.publish()
	return nil
}

// Run processes events until ctx ends or the node is superseded.
func (l *Loop) Run(ctx context.Context) error {
	defer context.AfterFunc(ctx, l.inbox.wake)()
	timer := time.AfterFunc(0, l.inbox.wake)
	defer timer.Stop()
	var events []event
	var timerDeadline time.Time
	for ctx.Err() == nil {
		events = l.inbox.take(events)
		l.process(events)
		if err := l.recoverFromFailure(); err != nil {
			return err
		}
		// An unchanged deadline that is due belongs to a timer that has fired.
		if next := l.verifier.GetNextTick(); !next.Equal(timerDeadline) || l.verifier.IsDue(next) {
			timerDeadline = next
			timer.Reset(time.Until(next))
		}
	}
	return nil
}

// Close releases the store. Run must not be running.
func (l *Loop) Close() {
	l.closeStore()
	l.inbox.close()
}

func (l *Loop) process(events []event) {
	v := l.verifier
	v.StartBatch(time.Now())
	if v.Err() == nil {
		if err := l.machine.relinkAnchor(v.Now); err != nil {
			v.Fail(err)
		}
	}
	for index := range events {
		switch e := &events[index]; {
		case e.messages != nil:
			if v.AdmitPeer(e.from, e.keyGeneration) {
				v.HandleMessages(e.from, e.messages)
			}
			e.messages.Drop(e.messages.Len())
			idleQueues.Put(e.messages)
		case e.request != nil:
			if index+1 < len(events) {
				prefetch.Value(events[index+1].request)
			}
			v.Coordinator.Verify(e.request)
		default:
			e.run()
		}
	}
	for v.Flush(); l.startCPUWork(); {
		v.Flush()
	}
	l.publish()
	l.flushConnections()
}

// startCPUWork starts the offloaded computations. If there is only one and no
// event waits, waking a thread would cost more than it saves, so it runs here
// and startCPUWork returns true.
func (l *Loop) startCPUWork() bool {
	pending := l.cpuWork
	l.cpuWork = l.cpuWork[:0]
	if len(pending) == 1 && l.inbox.isEmpty() {
		pending[0].work()
		pending[0].done()
		return true
	}
	for _, item := range pending {
		go l.runOffload(item)
	}
	return false
}

func (l *Loop) runOffload(item offload) {
	item.work()
	l.post(item.done)
}

// FlushLater flushes conn after the current batch. Call it only on the loop.
func (l *Loop) FlushLater(conn *transport.Conn) { l.unflushed = append(l.unflushed, conn) }

// flushConnections writes the batch's frames, or leaves that to another
// goroutine if more events already wait.
func (l *Loop) flushConnections() {
	flush := (*transport.Conn).Flush
	if !l.inbox.isEmpty() {
		flush = (*transport.Conn).ScheduleFlush
	}
	for _, conn := range l.unflushed {
		flush(conn)
	}
	clear(l.unflushed)
	l.unflushed = l.unflushed[:0]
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
	if l.store == nil {
		return
	}
	if err := errors.Join(l.store.Close(), l.machine.close()); err != nil && l.verifier.Err() == nil {
		l.Logger.Error("cannot close the data directory", "error", err)
	}
	l.store = nil
}

func (l *Loop) post(run func()) { l.inbox.add(event{run: run}) }

// Verify hands requests to the coordinator. It blocks while the loop is behind.
func (l *Loop) Verify(requests ...*coordinator.Request) {
	l.inbox.addBounded(len(requests), func(index int) event { return event{request: requests[index]} })
}

// Submit runs handle on the loop. It blocks while the loop is behind.
func (l *Loop) Submit(handle func(v *protocol.Verifier)) {
	l.inbox.addBounded(1, func(int) event { return event{run: func() { handle(l.verifier) }} })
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
