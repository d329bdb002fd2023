package paxos

import (
	"bytes"
	"time"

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
	// failure is that of the last write, or nil.
	failure *archiveFailure
}

// archiveRetryInterval separates the attempts to write a value again. Without them a failure would
// stay in the node's status until the next proposal, because a majority may have chosen the value.
const archiveRetryInterval = time.Second

type archiveFailure struct {
	err       error
	value     []byte
	entry     *registry.Entry
	retryTime time.Time
}

// GetArchiveError returns why the acceptor withholds its votes, or nil.
func (a *Acceptor) GetArchiveError() error {
	if failure := a.archive.failure; failure != nil {
		return failure.err
	}
	return nil
}

// RetryArchive repeats a failed write when that is due.
func (a *Acceptor) RetryArchive() {
	if failure := a.archive.failure; failure != nil && !a.archive.isWriting && a.host.IsDue(failure.retryTime) {
		a.writeArchive(failure.value, failure.entry)
	}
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
	a.writeArchive(vote.value, entry)
}

// writeArchive saves entry, which is the decoded value.
func (a *Acceptor) writeArchive(value []byte, entry *registry.Entry) {
	h, s := a.host, &a.archive
	s.isWriting = true
	var err error
	h.Environment.Offload(host.WorkDisk, func() { err = h.Archive.SaveEntry(entry) }, func() {
		if err != nil && s.failure == nil {
			h.Logger.Error("cannot save a proposed registry entry outside the data directory; not voting for it", "error", err)
		}
		s.isWriting, s.failure = false, nil
		if err == nil {
			s.savedValue = value
		} else {
			s.failure = &archiveFailure{err, value, entry, h.Now.Add(archiveRetryInterval)}
			s.waiting = nil // The proposer's resend asks for the vote again.
		}
		a.driveArchive()
	})
}
