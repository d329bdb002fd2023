// Package protocol assembles the protocol state machines into one node. It has
// no goroutine, clock or I/O of its own, so the server and the simulator run
// the same code.
//
// A driver processes events in batches:
//
//	v.StartBatch(now)
//	for each event: v.HandleMessage, v.HandleDurable, an offload's done function, or a request
//	v.Flush()
//
// and runs an empty batch at v.GetNextTick(). Once v.Err() is not nil, the
// verifier only redirects new requests and times out the open ones.
//
// The subdirectories hold the state machines, the client's included, and their messages.
// They may import each other, base, model, storage, package certificate and the root of
// signature. Packages wire, clientwire and collector import no storage engine.
package protocol

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/prefetch"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/coordinator"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/precheck"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/replica"
	"github.com/wilhaven/qcmesh/internal/protocol/voter"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// Config holds everything that one start of a verifier needs.
type Config struct {
	Host           host.Config
	Coordinator    coordinator.Config
	AddressBook    authority.Signed
	FingerprintKey record.FingerprintKey
	// UnadoptedAddressBook is an earlier result of Log.Members.GetUnadoptedRotation, which the store may have lost, or nil.
	UnadoptedAddressBook authority.Signed
	// Key is the node's TLS key.
	Key topology.NodeKey
	// InheritedProofs are those of each registrylog.ObsoleteLogError with which the node has stopped.
	InheritedProofs []certificate.Evidence
	// RequiredRestoreID is that of the registrylog.ObsoleteLogError that ended the previous start, or 0.
	RequiredRestoreID uint64
	// RefillLimits is zero except in the simulator, whose logs are short.
	RefillLimits replica.RefillLimits
	// MemoryAnchor is that of the failed verifier which this one replaces within a process, or zero.
	MemoryAnchor recovery.MemoryAnchor
}

// Verifier is one start of a node.
type Verifier struct {
	*host.Host
	Log         *registrylog.Log
	Recovery    *recovery.Recovery
	Auditor     *precheck.Auditor
	Replica     *replica.Replica
	Coordinator *coordinator.Coordinator
	Voter       *voter.Voter
	// StartTime is when the replica chose its boot ID.
	StartTime time.Time

	key topology.NodeKey
	// unlistedKeys has the links whose keys the address book did not list at their last AdmitPeer.
	unlistedKeys map[host.Peer]topology.NodeKey
	decoder      wire.Decoder
	lastTick     time.Time
	// deferred has the messages that depend on registry entries which this node is still
	// pulling. deferredSize is the size of the registry log when they were last retried.
	deferred     []deferredMessage
	deferredSize uint64
	links        map[host.Peer]*acceptedLink
	// handleMessage is the method value of handleVerifiedMessage, which is allocated once.
	handleMessage func(host.Peer, wire.Encoded)
}

type deferredMessage struct {
	from     host.Peer
	message  wire.Encoded
	deadline time.Time
}

// New loads a verifier from its store and starts recovery. The caller must
// Flush it and check Err.
func New(config Config, now time.Time) *Verifier {
	v := &Verifier{Host: host.New(config.Host, now), StartTime: now, key: config.Key, unlistedKeys: map[host.Peer]topology.NodeKey{}, lastTick: now}
	v.links, v.handleMessage = make(map[host.Peer]*acceptedLink), v.handleVerifiedMessage
	disk := v.loadOwnStore(config)
	v.stopIfRevoked()
	v.Recovery = recovery.New(v.Host, v.Log, disk)
	v.Auditor = precheck.NewAuditor(v.Host, config.Coordinator.Signatures)
	v.Replica = replica.New(v.Host, v.Log, v.Auditor, v.Recovery, disk, config.FingerprintKey, cmp.Or(config.RefillLimits, replica.DefaultRefillLimits))
	v.Coordinator = coordinator.New(v.Host, v.Log, v.Replica, v.Auditor, config.Coordinator)
	v.Voter = voter.New(v.Host, v.Log, v.Coordinator)
	return v
}

// loadOwnStore loads the registry log, and stops the node unless the store is its own.
func (v *Verifier) loadOwnStore(config Config) *recovery.Disk {
	var adoption *recovery.Adoption
	v.CheckFormat()
	if !v.CheckIdentity() {
		adoption = recovery.BeginAdoption(v.Host, config.FingerprintKey)
	}
	v.Log = registrylog.New(v.Host, config.AddressBook, config.UnadoptedAddressBook)
	if adoption != nil {
		adoption.CheckRecords()
	}
	disk := recovery.JudgeDisk(v.Host, config.MemoryAnchor)
	v.SaveFormat()
	v.SaveIdentity()
	v.Log.FinishLoading(config.InheritedProofs)
	v.Log.RequireRestore(config.RequiredRestoreID)
	return disk
}

// StartBatch sets the time of the following events, which must all have arrived.
func (v *Verifier) StartBatch(now time.Time) {
	v.Now = now
	v.Recovery.CheckMachine()
}

// HandleMessages is HandleMessage for each of messages, with the memory of the
// following ones prefetched.
func (v *Verifier) HandleMessages(from host.Peer, messages *wire.Queue) {
	for index, count := 0, messages.Len(); index < count; index++ {
		if index+2 < count {
			prefetch.Slice(messages.At(index + 2))
		}
		if index+1 < count {
			v.Replica.Prefetch(messages.At(index + 1))
		}
		v.HandleMessage(from, messages.At(index))
	}
}

// HandleMessage processes a message from an authenticated node.
func (v *Verifier) HandleMessage(from host.Peer, encoded wire.Encoded) {
	if v.IsLinkVerified(from) {
		v.handleVerifiedMessage(from, encoded)
	} else {
		v.handleUnverifiedMessage(from, encoded)
	}
}

// decodeMessage returns nil for a message that must be dropped.
func (v *Verifier) decodeMessage(from host.Peer, encoded wire.Encoded) wire.Message {
	if v.Err() != nil || v.IsStopping() {
		return nil
	}
	message, err := v.decoder.Decode(encoded)
	if err != nil {
		v.Logger.Warn("dropped a message", "peer", from.Node, "error", err)
		return nil
	}
	return message
}

func (v *Verifier) handleVerifiedMessage(from host.Peer, encoded wire.Encoded) {
	v.Log.Members.ObserveSender(from.Node)
	message := v.decodeMessage(from, encoded)
	switch m := message.(type) {
	case nil:
		return
	case *wire.LinkChallenge:
		v.answerChallenge(from, m)
		return
	}
	// A node that takes three replies for a quorum must get none from a group of six. The address book updates it.
	if v.isUnlisted(from) || wire.HasAddedOwner(encoded) != v.Layout.HasAddedOwner {
		v.Log.HandleUnlisted(from, message)
		return
	}
	if dependent, ok := message.(wire.Dependent); ok && !v.Log.Observe(from, dependent.GetDependency()) {
		if len(v.deferred) < maxDeferredMessages {
			v.deferred = append(v.deferred, deferredMessage{from, bytes.Clone(encoded), v.Now.Add(deferralTimeout)})
		}
		return
	}
	if v.Log.DeferMessage(from, message, encoded, v.handleMessage) {
		return
	}
	v.Voter.HandlePeerMessage(from, message)
	v.Coordinator.Handle(from, message)
	v.Replica.Handle(from, message)
	v.Recovery.Handle(from, message)
	v.Log.Handle(from, message)
}

// Flush ends a batch of events: it handles timeouts, starts the work that the
// events made possible, and commits their writes as one group.
func (v *Verifier) Flush() {
	v.stopIfRevoked()
	if v.IsDue(v.GetNextTick()) {
		v.lastTick = v.Now
		v.deferred = slices.DeleteFunc(v.deferred, func(d deferredMessage) bool { return v.IsDue(d.deadline) })
		v.Log.Tick()
		v.Replica.Tick()
		v.Recovery.Tick()
		v.Coordinator.Tick()
		v.Voter.Tick()
	}
	for isPending := true; isPending; {
		v.DeliverLoopback(v.HandleMessages)
		v.resumeDeferred()
		if v.Err() == nil && !v.IsStopping() {
			v.Log.Flush()
		}
		v.Coordinator.Flush()
		if v.Err() == nil && !v.IsStopping() {
			v.Replica.Flush() // starts the reads that the coordinator has just requested
			v.Recovery.Flush()
		}
		isPending = v.DeliverLoopback(v.HandleMessages)
	}
	v.Auditor.Flush()
	if v.Err() == nil {
		v.Commit()
	} else {
		v.Log.FailWaiters()
	}
}

func (v *Verifier) resumeDeferred() {
	size := v.Registry.Size()
	if size == v.deferredSize {
		return
	}
	deferred := v.deferred
	v.deferred, v.deferredSize = nil, size
	for _, d := range deferred {
		v.handleVerifiedMessage(d.from, d.message)
	}
}

// GetNextTick returns when Flush must run if no event arrives first.
func (v *Verifier) GetNextTick() time.Time {
	switch {
	case v.Recovery.IsBusy() || v.Log.IsBusy():
		return v.lastTick.Add(busyTickInterval)
	case v.Coordinator.IsBusy():
		return v.lastTick.Add(requestTickInterval)
	}
	return v.lastTick.Add(idleTickInterval)
}
