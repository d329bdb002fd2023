package replica

import (
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/recovery"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// These stand in until all callers use Verifier.Recovery.

func (r *Replica) GetStatus() recovery.Status           { return r.recovery.GetStatus() }
func (r *Replica) BeginRestore(signed []byte) error     { return r.recovery.BeginRestore(signed) }
func (r *Replica) Resume(signed []byte) error           { return r.recovery.Resume(signed) }
func (r *Replica) HandleConnection(peer host.Peer)      { r.recovery.HandleConnection(peer) }
func (r *Replica) ListObservations() []wire.Observation { return r.recovery.ListObservations() }
func (r *Replica) IsBusy() bool                         { return r.recovery.IsBusy() }
