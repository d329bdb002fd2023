package recovery

import (
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/proofpool"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery/peerset"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// fencing is step 3 of one attempt: the fences at the chosen peers, and the progress of their copies.
type fencing struct {
	host    *host.Host
	records Records
	proofs  *proofpool.Pool
	peers   *peerset.Set

	isStarted   bool
	reservation wire.Reserve
	requests    [topology.MaxReplicas]fenceRequest
	deadline    time.Time
	fenced      quorum.Slots
	// earlyVoteTime is when a copy counts as long.
	earlyVoteTime time.Time
	// fullyCompared has the peers whose whole logs must be compared. If the others suffice, that may last until comparisonDeadline.
	fullyCompared      quorum.Slots
	comparisonDeadline time.Time
}

// fenceRequest is a recovery's open Fence at one peer.
type fenceRequest struct {
	cursor         wire.ProofCursor
	nextSend       time.Time
	resendInterval time.Duration
}

// startFences requires that the chosen peers hold reservation.
func (f *fencing) startFences(reservation wire.Reserve) {
	now := f.host.Now
	f.isStarted, f.reservation, f.earlyVoteTime = true, reservation, now.Add(earlyVoteDelay)
	f.deadline, f.comparisonDeadline = now.Add(fenceTimeout), now.Add(coldStartTimeout)
}

// getUnfenced returns the peers whose replies the started fences lack.
func (f *fencing) getUnfenced() quorum.Slots {
	if !f.isStarted {
		return 0
	}
	return f.peers.GetChosen() &^ f.fenced
}

func (f *fencing) sendFences() {
	for slot := range f.getUnfenced().All() {
		f.sendFence(slot)
	}
}

// sendFence sends the Fence to slot if that is due. The resends slow down, so that their replies cannot fill a link.
func (f *fencing) sendFence(slot int) {
	h := f.host
	if request := &f.requests[slot]; h.IsDue(request.nextSend) {
		request.resendInterval += recoveryResendInterval
		request.nextSend = h.Now.Add(request.resendInterval)
		h.Send(h.GetOwner(h.Group, slot), &wire.Fence{
			Reserve: f.reservation, ProofCursor: request.cursor, Copied: f.records.GetCursor(slot),
		})
	}
}

// joinProofPage joins the proofs of m if they are the next page, and reports whether that was the last.
func (f *fencing) joinProofPage(slot int, m *wire.FenceReply) (isComplete bool) {
	h := f.host
	if expected := f.requests[slot].cursor; m.ProofCursor != expected && (m.ProofCursor.Index > 0 || expected.Index > 0) {
		return false
	}
	f.proofs.JoinProofs(h.Layout.Owner(h.Group, slot), m.Proofs)
	if m.HasMoreProofs {
		f.requests[slot] = fenceRequest{cursor: wire.ProofCursor{ListID: m.ProofCursor.ListID, Index: m.ProofCursor.Index + uint32(len(m.Proofs))}}
		f.deadline = h.Now.Add(fenceTimeout)
		f.sendFence(slot)
	}
	return !m.HasMoreProofs
}

// startCopy takes the last reply of the peer at slot.
func (f *fencing) startCopy(slot int, m *wire.FenceReply) {
	f.fenced |= bitset.Only(slot)
	if m.IsCursorVoid {
		f.fullyCompared |= bitset.Only(slot)
	}
	f.records.StartCopy(slot, m)
}

// hasFailed reports whether a chosen peer no longer counts, or has stopped answering.
func (f *fencing) hasFailed() bool {
	return !f.peers.CanRecoverFrom(f.peers.GetChosen()) || f.peers.HasSupersededPeer() ||
		f.getUnfenced() != 0 && f.host.IsDue(f.deadline) || f.selectByCopyState(CopyAbandoned)&f.peers.GetChosen() != 0
}

func (f *fencing) selectByCopyState(expected CopyState) (selected quorum.Slots) {
	for slot := range f.fenced.All() {
		if f.records.GetCopyState(slot) == expected {
			selected |= bitset.Only(slot)
		}
	}
	return selected
}

// getCopied returns the fenced peers whose records have all been joined.
func (f *fencing) getCopied() quorum.Slots { return f.selectByCopyState(CopyComplete) }

// hasCopiedEnough reports whether the recovery may end.
func (f *fencing) hasCopiedEnough() bool { return f.isStarted && f.hasReadEnough(f.getCopied()) }

// hasReadKey is hasCopiedEnough for one key, which the peers in read have sent or lack.
func (f *fencing) hasReadKey(read quorum.Slots) bool {
	return f.isStarted && f.hasReadEnough(read&f.fenced&f.records.GetStatementSources()|f.getCopied())
}

// hasReadEnough reports whether the fenced peers in copied suffice. With an active majority, it need not wait for the slowest
// copy. A cold start copies every peer, but waits only briefly for the comparison of a whole log that it does not need.
func (f *fencing) hasReadEnough(copied quorum.Slots) bool {
	h := f.host
	switch {
	case !f.peers.CanRecoverFrom(copied):
		return false
	case copied == f.peers.GetChosen():
		return true
	case !f.peers.IsColdStart():
		return copied.Count() >= h.Layout.RecoveryQuorum()
	}
	return f.peers.GetChosen()&^copied&^f.fullyCompared == 0 && h.IsDue(f.comparisonDeadline)
}

func (f *fencing) describeCopy() string {
	text := "records from " + f.host.ListOwners(f.host.Group, f.peers.GetChosen()&^f.getCopied())
	if importedSize, totalSize := f.records.GetRefillProgress(); totalSize > 0 {
		text += fmt.Sprintf(" (imported %d%% of %d MB)", 100*importedSize/totalSize, totalSize/1e6)
	}
	return text
}
