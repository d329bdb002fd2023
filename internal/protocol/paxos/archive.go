package paxos

import (
	"bytes"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// archiveState delays an acceptor's vote for a value until host.Archive has its updates and
// proofs. A majority has then archived each chosen entry before anything can depend on it.
type archiveState struct {
	// savedValue is the last value that was archived.
	savedValue []byte
	// waiting is the latest vote that is not sent. It supersedes any earlier one.
	waiting   *waitingVote
	isWriting bool
	hasFailed bool
}

type waitingVote struct {
	to    host.Peer
	reply *wire.ProposalReply
	value []byte
}

// sendWhenArchived sends reply, a vote for value, which the caller must not modify afterwards.
func (a *Acceptor) sendWhenArchived(to host.Peer, reply *wire.ProposalReply, value []byte) {
	a.archive.waiting = &waitingVote{to, reply, value}
	a.driveArchive()
}

func (a *Acceptor) driveArchive() {
	h, s := a.host, &a.archive
	vote, entry := s.waiting, new(registry.Entry)
	if vote == nil || s.isWriting {
		return
	}
	// No node applies a value that does not decode.
	if bytes.Equal(vote.value, s.savedValue) || codec.Decode(vote.value, entry) != nil || len(entry.Updates)+len(entry.Evidence) == 0 {
		s.waiting = nil
		h.SendWhenDurable(vote.to, vote.reply)
		return
	}
	s.isWriting = true
	var err error
	h.Environment.Offload(host.WorkDisk, func() { err = h.Archive.SaveEntry(entry) }, func() {
		if err != nil && !s.hasFailed {
			h.Logger.Error("cannot save a proposed registry entry outside the data directory; not voting for it", "error", err)
		}
		s.isWriting, s.hasFailed = false, err != nil
		if err == nil {
			s.savedValue = vote.value
		} else {
			s.waiting = nil // The proposer's resend repeats the write.
		}
		a.driveArchive()
	})
}
