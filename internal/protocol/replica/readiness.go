package replica

import (
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
)

// readiness says what the node's recovery and registry log allow it to do.
type readiness struct {
	recovery *recovery.Recovery
	log      *registrylog.Log
}

func (r readiness) isServing() bool { return r.recovery.IsComplete() && r.log.GetSplitView() == nil }

func (r readiness) isVotingEarly() bool {
	return r.recovery.IsVotingEarly() && r.log.GetSplitView() == nil
}

func (r readiness) isVoting() bool { return r.isServing() || r.isVotingEarly() }

// IsServing reports whether the node has recovered, and may merge and read every record.
func (r *Replica) IsServing() bool { return r.readiness.isServing() }

// IsVotingEarly reports whether the node recovers, and merges and reads the records for which Keys.IsServingKey is true.
func (r *Replica) IsVotingEarly() bool { return r.readiness.isVotingEarly() }

// IsVoting reports whether the node may merge and read any record, if necessary after Keys.AwaitKeyCopy.
func (r *Replica) IsVoting() bool { return r.readiness.isVoting() }
