package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	maxClockOffset = 48 * time.Hour
	// maxExitDelay is how long a failed verifier may still receive events.
	maxExitDelay     = 50 * time.Millisecond
	maxStepsPerEvent = 100_000
)

// process is one start of a verifier. It drives the event loop and implements
// host.Environment.
type process struct {
	mesh     *mesh
	node     *node
	disk     *disk
	store    *store
	verifier *protocol.Verifier
	anchor   host.Anchor
	link     uint32
	// forwarder is nil until the process first asks for votes.
	forwarder *service
	// clockBase is the process's time at simulated time zero.
	clockBase time.Time
	// noticedDisruptionMarker is the machine's at the last event.
	noticedDisruptionMarker uint64
	// tickTime is the time of the scheduled tick, or 0.
	tickTime time.Duration

	// stepCount counts the calls of store.GetEnd in the current event.
	stepCount int
	isPaused  bool
	backlog   []func()
	// isPauseLong means that a recovery follows the last pause.
	isPauseLong bool
	// failingOffloadCount counts the unfinished offloads that ran while reads failed.
	failingOffloadCount int
	offloadCount        int
	// resumeCount counts the returns to a snapshot, each of which cancels the scheduled events.
	resumeCount int

	// activationEnd is the end of the log when the verifier became active, or 0.
	activationEnd storage.Position
	// hasRecovered is set once the log is durable up to activationEnd.
	hasRecovered bool
	// wasTrusted is the trust in the disk during the latest recovery.
	wasTrusted bool
	// hasBeenActive is set when an active verifier begins to recover again.
	hasBeenActive bool
	// earlyIncarnations has the incarnations with which the process has voted during a recovery.
	earlyIncarnations map[quorum.Incarnation]bool
	// snapshotSize is the log size of the registry snapshot from which the process started.
	snapshotSize uint64
	// hadDuplicate is set if the node had a second disk during this process.
	hadDuplicate bool
	isExiting    bool
	// mergeReplyEvents has, by slot, the last event that delivered a merge reply.
	mergeReplyEvents [topology.MaxReplicas]uint64
}

func startProcess(n *node, d *disk) *process {
	m := n.mesh
	p := &process{mesh: m, node: n, disk: d, clockBase: m.drawClockBase()}
	m.processes = append(m.processes, p)
	p.anchor = host.Anchor{State: d.openJournal(), IsDeclared: m.hasDeclaredAnchors, EarlierProgress: d.machine.earlierProgress}
	d.process, p.link, p.store = p, uint32(len(m.processes)), openStore(p)
	for _, other := range n.disks {
		if len(n.disks) > 1 && other.process != nil {
			other.process.hadDuplicate = true
		}
	}
	m.logf("%s starts with the anchor %+v", p, p.anchor)
	p.verifier = protocol.New(protocol.Config{
		Host: host.Config{
			ID: n.id, Genesis: m.genesis, Store: p.store, Environment: p, Machine: p, Archive: p,
			Random: rand.New(rand.NewPCG(m.random.Uint64(), 0)), Logger: p.buildLogger(),
		},
		Coordinator:       coordinator.Config{Signatures: cachingVerifier{&n.signatureCheckCount}, Signer: hashSigner{n.id}, WorkerCount: 2},
		AddressBook:       d.addressBook,
		Key:               d.getKey(n.id),
		InheritedProofs:   d.inheritedProofs,
		RequiredRestoreID: d.requiredRestoreID,
		RefillLimits:      m.imports.getLimits(),
		MemoryAnchor:      d.memoryAnchor,
	}, p.getTime())
	d.requiredRestoreID, d.memoryAnchor = 0, recovery.MemoryAnchor{}
	p.snapshotSize = p.verifier.Log.Entries.GetSnapshotHeader().Checkpoint.Size
	p.runEvent(func() {})
	return p
}

func (p *process) String() string { return fmt.Sprintf("%s#%d", p.node.id, p.link) }

func (p *process) getTime() time.Time { return p.clockBase.Add(p.mesh.now) }

func (p *process) isRunning() bool { return p.disk.process == p }

// schedule calls run after delay, unless the process has stopped by then.
func (p *process) schedule(delay time.Duration, run func()) {
	resumeCount := p.resumeCount
	p.mesh.schedule(delay, func() {
		if p.isRunning() && p.resumeCount == resumeCount {
			run()
		}
	})
}

// runEvent runs handle on the event loop.
func (p *process) runEvent(handle func()) {
	if p.isPaused {
		p.backlog = append(p.backlog, handle)
		return
	}
	m, v := p.mesh, p.verifier
	p.stepCount = 0
	v.StartBatch(p.getTime())
	p.noticedDisruptionMarker = p.disk.machine.disruptionMarker
	handle()
	m.observeStatus(p)
	v.Flush()
	m.checker.observeLog(p)
	p.checkOwnKey()
	if v.Active && p.disk.isStray() {
		reportViolation("fencing", "the stray copy %s became active", p)
	}
	p.detectRepeatedRecovery()
	p.observeEarlyVotes()
	if v.Active && p.activationEnd == 0 {
		p.activationEnd = p.store.end
	}
	if v.Err() != nil && !p.isExiting {
		p.beginExit(v.Err())
	}
	p.scheduleTick()
	if m.drawBool(m.batchRate) {
		p.pause(m.drawDuration(m.maxNetworkDelay))
	}
}

func (p *process) scheduleTick() {
	tickTime := max(p.verifier.GetNextTick().Sub(p.clockBase), p.mesh.now)
	if p.tickTime != 0 && p.tickTime <= tickTime {
		return
	}
	p.tickTime = tickTime
	p.schedule(tickTime-p.mesh.now, func() {
		if p.tickTime == tickTime {
			p.tickTime = 0
			p.runEvent(func() {})
		}
	})
}

// pause stops the event loop for duration. Its events then run as one batch.
func (p *process) pause(duration time.Duration) {
	if p.isPaused {
		return
	}
	p.isPaused, p.isPauseLong = true, duration > host.MaxPauseDuration
	p.schedule(duration, func() {
		backlog := p.backlog
		p.isPaused, p.backlog = false, nil
		if p.isPauseLong {
			p.disk.machine.disruptionMarker++
		}
		if len(backlog) == 0 {
			return
		}
		p.runEvent(func() {
			for _, handle := range backlog {
				handle()
			}
		})
	})
}

// handleSync records that synced is on the disk and tells the verifier.
func (p *process) handleSync(synced image) {
	p.store.writeFrame(synced)
	if !p.disk.isStray() {
		p.node.backups = append(p.node.backups, synced)
	}
	p.detectRecovery()
	p.runEvent(func() { p.verifier.HandleDurable(synced.end) })
}

func (p *process) detectRecovery() {
	if p.hasRecovered || p.activationEnd == 0 || p.disk.end < p.activationEnd {
		return
	}
	m, n, incarnation := p.mesh, p.node, p.verifier.Vector[p.verifier.Slot]
	m.logf("%s has recovered as incarnation %d", p, incarnation)
	activeCount := m.countOwners(n.group, func(owner *node) bool { return owner != n && owner.findVoter() != nil })
	m.markIf(coldStart, n.isStale() && activeCount < m.layout.RecoveryQuorum())
	m.markIf(twoActiveCopies, n.findVoter() != nil)
	p.hasRecovered, p.disk.machine.incarnation, p.disk.machine.needsStatement = true, incarnation, false
	// A copy with a revoked key cannot supersede its replacement, whatever its incarnation.
	if incarnation > n.incarnation || n.current == nil && (!p.hadDuplicate || p.disk.keyGeneration > n.incarnationKeyGeneration) {
		n.awaitsLateReport = p.wasTrusted && p.disk != n.current
		if n.current == nil {
			n.foreignFence, n.earlyIncarnation = 0, 0 // They may be those of a history which a rollback has erased.
		}
		n.current, n.incarnation, n.incarnationKeyGeneration = p.disk, incarnation, p.disk.keyGeneration
	}
	m.checker.checkDurability(n.group)
}

// beginExit acts as the supervisor of a verifier that has stopped with err.
func (p *process) beginExit(err error) {
	m := p.mesh
	m.logf("%s fails: %v", p, err)
	isSuperseded := errors.Is(err, host.ErrSuperseded)
	switch {
	case isSuperseded && p.isKeyRevoked():
		m.mark(revokedCopy)
	case isSuperseded && p.activationEnd != 0 && !p.hadDuplicate && p.resumeCount == 0:
		reportViolation("fencing", "%s was superseded, although it was the only copy", p)
	case isSuperseded:
		m.mark(supersededCopy)
	case errors.Is(err, host.ErrObsoleteDisk):
		m.checkObsoleteDisk(p)
	case errors.Is(err, host.ErrResumed) && (p.resumeCount > 0 || p.hadDuplicate):
	case errors.Is(err, host.ErrResumed):
		reportViolation("snapshot detection", "%s raised a false alarm: %v", p, err)
	case errors.Is(err, errInjected):
		m.mark(failedDisk)
	default:
		reportViolation("progress", "%s stopped: %v", p, err)
	}
	p.isExiting = true
	p.schedule(m.drawDuration(maxExitDelay), func() {
		p.crash()
		if m.isRetired(p.node.group) {
			return
		}
		if !isSuperseded && !p.isPaused && !p.node.isDown { // The event loop reopens the store.
			p.disk.memoryAnchor = p.verifier.Recovery.GetMemoryAnchor()
		}
		p.node.start()
	})
}

// crash stops the process. A superseded copy starts again if its disk is still the
// current one. Any other is discarded, because restarting it would add a stale
// disk outside the fault generator's bound.
func (p *process) crash() {
	m, n := p.mesh, p.node
	m.logf("%s stops", p)
	m.markIf(crashDuringRecovery, !p.hasRecovered)
	p.store.crash()
	p.stopConnections()
	p.disk.process = nil
	switch isSuperseded := errors.Is(p.verifier.Err(), host.ErrSuperseded); {
	case p.disk.isStray(), p.resumeCount > 0 && !isSuperseded && (n.current == nil || n.current == p.disk):
	case errors.Is(p.verifier.Err(), host.ErrObsoleteDisk):
		p.setStoreAside()
	case isSuperseded && n.hasReplaced(p.disk),
		(isSuperseded || p.hasRecovered) && p.disk != n.current:
		n.removeDisk(p.disk)
	}
}

// Send implements host.Environment.
func (p *process) Send(to host.Peer, message wire.Encoded) {
	if p.activationEnd == 0 && !p.hasBeenActive {
		if decoded := p.mesh.network.decodeMessage(p, message); findAcknowledgementVector(decoded) != nil {
			p.checkEarlyReply(decoded, findAcknowledgementVector(decoded))
		}
	}
	p.mesh.network.send(p, to, message)
}

// Offload implements host.Environment.
func (p *process) Offload(_ host.WorkKind, work, done func()) {
	m := p.mesh
	p.offloadCount++
	p.schedule(m.drawDuration(m.maxOffloadDelay), func() {
		work()
		isFailing := p.store.isReadFailing
		if isFailing {
			p.failingOffloadCount++
		}
		finish := func() {
			p.offloadCount--
			if isFailing {
				p.failingOffloadCount--
			}
			done()
		}
		p.schedule(m.drawDuration(m.maxOffloadDelay), func() { p.runEvent(finish) })
	})
}

// buildLogger adds the verifier's log to the trace.
func (p *process) buildLogger() *slog.Logger {
	if p.mesh.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	omitTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Attr{}
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(p.mesh.trace, &slog.HandlerOptions{ReplaceAttr: omitTime})).With("process", p.String())
}
