package membership

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

var rotationFenceKey = storage.Key{Space: host.SpaceAddressBook, Round: 3}

// checkRotationFence fails if signed is from an authority generation that a rotation has begun to end. That rotation
// may already have read this node's revocations, so the node must confirm no further one.
func (v *View) checkRotationFence(signed authority.Signed) error {
	// A fence of a conflicting chain has no effect.
	if err := authority.GetChain(signed).CheckExtends(authority.GetChain(v.rotationFence.Signed)); errors.Is(err, authority.ErrSuperseded) {
		return fmt.Errorf("a rotation has begun; if it was interrupted, run it again: %w", err)
	}
	return nil
}

// storeRotationFence takes an opened topology.NewFence that has passed checkRotationFence.
func (v *View) storeRotationFence(signed authority.Signed) {
	v.rotationFence = wire.AddressBook{Signed: bytes.Clone(signed)}
	v.host.Put(rotationFenceKey, 0, &v.rotationFence)
}
