package recovery

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// CheckMachine makes a process recover if it may have been resumed. It must run after a batch of
// events has arrived and before any is handled, so that no later request sees the old state.
func (r *Recovery) CheckMachine() {
	if h := r.host; h.Err() == nil && !h.IsStopping() && r.disk.checkDisruption() {
		r.recoverAfterDisruption()
	}
}

// recoverAfterDisruption treats a possible resumption as a start from a disk that may be old.
// Marking the disk as stale would turn a pause of a group's majority into a restore.
func (r *Recovery) recoverAfterDisruption() {
	h := r.host
	h.Logger.Warn("recovering again, because the process was paused, migrated or resumed from a memory snapshot")
	// A commit could overwrite a later frame. Without one, no reply describes the disk either.
	h.SuspendCommits()
	h.ReseedRandom()
	r.records.BeginBoot()
	r.restartRecovery()
	r.run.followsDisruption = true
	var hasLaterFrame bool
	var err error
	h.Environment.Offload(host.WorkDisk, func() { hasLaterFrame, err = h.Machine.HasLaterFrame() }, func() {
		h.ResumeCommits()
		if err != nil {
			h.Fail(fmt.Errorf("read the journal after a pause: %w", err))
		} else if hasLaterFrame {
			h.Fail(fmt.Errorf("%w: the journal has a commit that this process has not written", host.ErrResumed))
		}
	})
}

// HandleConnection must be called before the first message on a new connection. A resumed
// process has lost its connections, so either end of a new one may have been resumed. This
// node therefore tells the peer what it has observed, and asks its own witnesses.
func (r *Recovery) HandleConnection(peer host.Peer) {
	if r.reports.HasReceived(peer.Node) {
		r.sendObservations(peer, 0)
	}
	r.resume.HandleConnection(peer.Node)
}

// StopResumed stops a process that cause shows to be resumed. It marks the disk as stale, because the writes since the resumption may
// have moved its end beyond every report. They have also reused positions, so no peer's cursor is valid.
func (r *Recovery) StopResumed(cause string) {
	h := r.host
	r.reports.ForwardKnown(h.GetOtherOwners()) // They may have been resumed too.
	r.records.ForgetBoots(0)
	r.disk.markResumed(r.incarnation.getHighestKnown())
	h.FailWhenDurable(fmt.Errorf("%w: %s", host.ErrResumed, cause))
}
