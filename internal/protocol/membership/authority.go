package membership

import (
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/authority"
)

// GetAuthorityChain returns the longest chain that this node knows. A rotation reaches
// the address book without the registry group, and survives a restore of the log there.
func (v *View) GetAuthorityChain() authority.Chain {
	if len(v.unadopted.chain) > len(v.host.Registry.GetAuthorityChain()) {
		return v.unadopted.chain
	}
	if logged := v.host.Registry.GetAuthorityChain(); len(logged) > len(v.addressBook.chain) {
		return logged
	}
	return v.addressBook.chain
}

// StopIfChainsConflict stops a node that has missed the enrollment of the recovery key,
// and has adopted an address book with another enrollment. The log decides between them.
func (v *View) StopIfChainsConflict() {
	if err := v.addressBook.chain.CheckExtends(v.host.Registry.GetAuthorityChain()); errors.Is(err, authority.ErrConflict) {
		v.host.Fail(fmt.Errorf("the address book contradicts the registry log, so the mesh's first authority key has enrolled a second recovery key; "+
			"copy address-book.bin from the admin directory to this node's, and restart the node: %w", err))
	}
}
