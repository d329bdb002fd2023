// Package recovery decides when a node may count in majorities. A node cannot tell from its disk
// whether the disk is old, so every start goes through these steps:
//
//  1. Choose an incarnation above every known one.
//  2. Reserve it at a peer set: at least Layout.RecoveryQuorum complete owners or, in a
//     cold start, all other owners.
//  3. Fence older incarnations at that set, and join its state as of the fence.
//  4. Become active, and complete. If the records of step 3 take long, the node becomes
//     active before they have arrived, and is catching up until then (catchup.go).
//
// Reserving is separate from fencing because a fence from a crashed attempt may arrive
// late. That attempt had reserved its incarnation first, so every later start has chosen
// a higher one, and the late fence cannot stop it.
package recovery

import (
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/protocol/antientropy"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/catchup"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/metadata"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/peerset"
	"github.com/wilhaven/qcmesh/internal/protocol/replica/witness"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Config has the components that a Recovery uses.
type Config struct {
	Host         *host.Host
	Log          *registrylog.Log
	Boot         wire.BootID
	Membership   metadata.Membership
	Observations metadata.Observations
	Copier       *antientropy.Copier
	// BeforeRestart must send the replies that the current incarnation has withheld.
	BeforeRestart func()
}

// Recovery runs this node's recoveries. It alone makes the node active or inactive.
type Recovery struct {
	host          *host.Host
	log           *registrylog.Log
	boot          wire.BootID
	membership    metadata.Membership
	observations  metadata.Observations
	copier        *antientropy.Copier
	beforeRestart func()

	addressCheck addressCheck
	progress
}

// progress is the state of one recovery, which may take several attempts.
type progress struct {
	incarnation quorum.Incarnation
	// restoreID is the order that permits this start to use stale disks.
	restoreID uint64
	// spareDeadline is set the first time that an active owner answers after the peer set
	// was chosen. The attempt is then repeated, and waits for every owner until this time,
	// so that its peer set has a spare member.
	spareDeadline time.Time
	// peerReportsDeadline ends the wait of isAwaitingPeerReports.
	peerReportsDeadline time.Time
	// missing is empty unless the node is catching up. It is valid only for incarnation.
	missing    catchup.MissingSet
	isFinished bool
	attempt    attempt
}

// attempt is one pass through steps 2 and 3.
type attempt struct {
	id       wire.RequestID
	nextSend time.Time

	reservations *peerset.Reservations
	witnesses    *witness.Survey
	// answered has the peers whose observations are joined, with or without a reservation.
	answered quorum.Slots
	// peers is nil during step 2.
	peers  *peerset.Set
	rounds catchup.Listing
}

// Start begins the recovery of a new process.
func Start(config Config) *Recovery {
	r := &Recovery{
		host: config.Host, log: config.Log, boot: config.Boot, membership: config.Membership, observations: config.Observations,
		copier: config.Copier, beforeRestart: config.BeforeRestart, addressCheck: addressCheck{host: config.Host, boot: config.Boot},
	}
	r.startAttempt()
	return r
}

// IsFinished reports whether every step has ended.
func (r *Recovery) IsFinished() bool { return r.isFinished }

// IsComplete reports whether the node is active and lacks no record that it has ever acknowledged.
func (r *Recovery) IsComplete() bool { return r.host.IsActive() && r.isFinished }

// IsMissing reports whether a node that is catching up may still lack the record at key.
func (r *Recovery) IsMissing(key storage.Key) bool { return r.missing.Contains(key) }

// Handle processes a message for this node's recovery from the peer at slot, and ignores any other.
func (r *Recovery) Handle(from host.Peer, slot int, message wire.Message) {
	switch m := message.(type) {
	case *wire.ReserveReply:
		r.handleReserveReply(slot, m)
	case *wire.FenceReply:
		r.handleFenceReply(slot, m)
	case *wire.RoundReply:
		if r.membership.IsRecovering() && m.ID == r.attempt.id {
			r.attempt.rounds.AddPage(slot, m.FirstSpace, m.HighestKeys)
		}
	case *wire.Superseded:
		r.handleSuperseded(from, m)
	case *wire.AddressProbe:
		r.addressCheck.handleProbe(from, m)
	case *wire.AddressInUse:
		r.addressCheck.handleInUse(from, m)
	}
}

// HandleWitnessReply counts m. The caller has joined its observations.
func (r *Recovery) HandleWitnessReply(from host.Peer, m *wire.WitnessReply) {
	if !r.isFinished {
		r.attempt.witnesses.AddReply(from, m)
	}
}

// Tick probes the node's own address while no peer answers.
func (r *Recovery) Tick() {
	r.addressCheck.probeIfDue(r.membership.IsRecovering() && r.attempt.peers == nil)
}

// Drive takes the steps that have become possible. The recovery must not be finished.
func (r *Recovery) Drive() {
	h, a := r.host, &r.attempt
	if h.IsActive() && r.getHighestIncarnation() > r.incarnation {
		r.restartRecovery()
	}
	disk, observed := r.membership.GetProgress(), r.observations.GetObserved(h.GetID())
	if r.membership.IsRecovering() && !r.membership.IsKnownStale() && disk.IsBefore(observed) {
		h.GetLogger().Warn("the disk is stale", "disk", disk, "observed", observed)
		r.membership.MarkStale()
	}
	if r.membership.IsKnownStale() && r.peerReportsDeadline.IsZero() {
		r.peerReportsDeadline = h.Now().Add(witness.QueryTimeout)
	}
	if r.getHighestIncarnation() > r.incarnation || a.peers != nil && a.peers.IsObsolete() {
		r.startAttempt()
	}
	if a.peers == nil {
		if choice, ok := r.choosePeers(); ok {
			a.peers, a.nextSend = peerset.NewSet(a.reservations, choice, r.copier), h.Now()
		}
	}
	if a.peers != nil && a.peers.HasCopiedEnough() {
		r.finishRecovery()
		return
	}
	r.driveCatchUp()
	if h.IsDue(a.nextSend) {
		a.nextSend = h.Now().Add(recoveryResendInterval)
		r.sendRequests()
	}
}

// startAttempt begins again at step 2, or at step 1 if the node is not active and knows
// a higher incarnation of itself. What earlier attempts copied is kept.
func (r *Recovery) startAttempt() {
	h, highest := r.host, r.getHighestIncarnation()
	if r.membership.IsRecovering() && (r.incarnation == 0 || highest > r.incarnation) {
		r.incarnation = highest.Next(h.GetRandom().Uint32())
		r.membership.RaiseReserved(h.GetSlot(), r.incarnation)
	}
	id := h.NewRequestID()
	r.attempt = attempt{id: id, reservations: peerset.NewReservations(h, r.observations), witnesses: witness.NewSurvey(h, r.log.GetAddressBook, id)}
}

// restartRecovery makes an active node recover as after a restart.
func (r *Recovery) restartRecovery() {
	r.beforeRestart()
	r.membership.Deactivate()
	r.progress = progress{}
	r.startAttempt()
}

// getHighestIncarnation returns the value that a new incarnation of this node must exceed.
func (r *Recovery) getHighestIncarnation() quorum.Incarnation {
	h, group := r.host, r.membership.GetGroupState()
	return max(group.Reserved[h.GetSlot()], group.Fenced[h.GetSlot()], r.observations.GetObserved(h.GetID()).Incarnation, r.getIncarnationFloor())
}

func (r *Recovery) sendRequests() {
	h, a := r.host, &r.attempt
	request := wire.Reserve{ID: a.id, Incarnation: r.incarnation}
	if a.peers != nil {
		h.Broadcast(h.GetGroup(), ^a.peers.GetUnfenced(), &wire.Fence{Reserve: request})
		if r.isCatchUpDue() && r.mayHideRollback() {
			h.Broadcast(h.GetGroup(), a.answered|bitset.Only(h.GetSlot()), &request)
			a.witnesses.SendQueries()
		}
		return
	}
	// A replaced node must see the new address book before it reaches step 3.
	r.log.AnnounceToGroup()
	// Ask every owner each time: one that was recovering may be active by now.
	h.Broadcast(h.GetGroup(), bitset.Only(h.GetSlot()), &request)
	r.requestNewIncarnations()
	a.witnesses.SendQueries()
}

// activateNode lets the node count in majorities, for the keys outside its missing set.
func (r *Recovery) activateNode() {
	if r.restoreID > 0 {
		// The restore seals every key that this disk may have lost, so a restart needs no second order.
		r.membership.ClearKnownStale()
		r.restoreID = 0
	}
	r.membership.Activate(r.incarnation)
}

func (r *Recovery) finishRecovery() {
	h, peers := r.host, r.attempt.peers
	r.membership.ClearKnownStale()
	r.activateNode()
	copied := peers.GetCopied()
	peers.CancelOptionalCopies()
	r.progress = progress{incarnation: r.incarnation, isFinished: true}
	h.GetLogger().Info("recovered", "incarnation", uint64(r.incarnation), "peers", listOwners(h.GetLayout(), h.GetGroup(), copied))
}
