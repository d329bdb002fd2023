package registrylog

import (
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/authority"
)

// GetAuthorityChain returns the longest chain that this node knows. A rotation reaches
// the address book without the registry group, and survives a restore of the log there.
func (l *Log) GetAuthorityChain() authority.Chain {
	if len(l.unadopted.chain) > len(l.host.Registry.GetAuthorityChain()) {
		return l.unadopted.chain
	}
	if logged := l.host.Registry.GetAuthorityChain(); len(logged) > len(l.addressBook.chain) {
		return logged
	}
	return l.addressBook.chain
}

// stopIfChainsConflict stops a node that has missed the enrollment of the recovery key,
// and has adopted an address book with another enrollment. The log decides between them.
func (l *Log) stopIfChainsConflict() {
	if err := l.addressBook.chain.CheckExtends(l.host.Registry.GetAuthorityChain()); errors.Is(err, authority.ErrConflict) {
		l.host.Fail(fmt.Errorf("the address book contradicts the registry log, so the mesh's first authority key has enrolled a second recovery key; "+
			"copy address-book.bin from the admin directory to this node's, and restart the node: %w", err))
	}
}
