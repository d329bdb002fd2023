package protocol

import (
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

// revokedError stops a node whose own key is revoked. Like a superseded copy,
// the node must not be restarted.
type revokedError struct{ error }

func (revokedError) Unwrap() error { return host.ErrSuperseded }

// AdmitPeer reports whether the driver may deliver messages from a peer whose
// TLS key has that generation. It sends the address book to a revoked peer,
// which then stops.
func (v *Verifier) AdmitPeer(from host.Peer, generation topology.KeyGeneration) bool {
	if !v.Log.GetKeys(from.Node).IsRevoked(generation) {
		return true
	}
	v.Log.SendAddressBook(from)
	return false
}

// stopIfRevoked fails the verifier once it knows that its own key is revoked.
func (v *Verifier) stopIfRevoked() {
	keys := v.Log.GetKeys(v.ID)
	if !keys.IsRevoked(v.keyGeneration) || v.Err() != nil {
		return
	}
	v.Commit() // A restart should find the address book without a peer.
	if keys.MinGeneration.IsRetired() {
		v.Fail(revokedError{fmt.Errorf("group %d is retired, so %s must stay off; its directory can be deleted", v.Group, v.ID)})
		return
	}
	if keys.AwaitsReplacement {
		v.Fail(revokedError{fmt.Errorf("the key of %s is revoked; run `qcmesh topology replace %[1]s`, and start the directory that it writes", v.ID)})
		return
	}
	v.Fail(revokedError{fmt.Errorf("%s has moved to %s with key generation %d, and the key of generation %d in this directory is revoked; "+
		"start the directory that `qcmesh topology replace` wrote",
		v.ID, v.Log.GetAddressBook().Nodes[v.ID].Peer, keys.MinGeneration, v.keyGeneration)})
}
