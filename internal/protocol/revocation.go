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

// AdmitPeer reports whether the driver may deliver messages from a peer with key, and must precede each delivery.
// It sends the address book to a revoked peer, which then stops. A key that is neither revoked nor listed
// may belong to a replacement that this node has not heard of, so its link only exchanges address books.
func (v *Verifier) AdmitPeer(from host.Peer, key topology.NodeKey) bool {
	switch keys := v.Log.Members.GetKeys(from.Node); {
	case keys.IsRevoked(key.Generation):
		v.Log.Members.SendAddressBook(from)
		return false
	case keys.IsListed(key):
		delete(v.unlistedKeys, from)
	default:
		v.unlistedKeys[from] = key
	}
	return true
}

// isUnlisted checks the key again, because the link's previous message may have been the book that lists it.
func (v *Verifier) isUnlisted(from host.Peer) bool {
	key, wasUnlisted := v.unlistedKeys[from]
	return wasUnlisted && !v.Log.Members.GetKeys(from.Node).IsListed(key)
}

// stopIfRevoked fails the verifier once it knows that its own key is revoked, or that the book lists another of its generation.
func (v *Verifier) stopIfRevoked() {
	keys := v.Log.Members.GetKeys(v.ID)
	if v.key.Generation == keys.MinGeneration && !keys.IsListed(v.key) && v.Err() == nil {
		v.Fail(revokedError{fmt.Errorf("the address book does not list the key in the directory of %s; start the directory that has the listed key, or run `qcmesh topology replace %[1]s`", v.ID)})
	}
	if !keys.IsRevoked(v.key.Generation) || v.Err() != nil {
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
		v.ID, v.Log.Members.GetAddressBook().Find(v.ID).Peer, keys.MinGeneration, v.key.Generation)})
}
