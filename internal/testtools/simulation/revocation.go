package simulation

import (
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
)

// hasReplaced reports whether d belongs to an earlier machine of the node.
func (n *node) hasReplaced(d *disk) bool {
	return d.address != n.address || d.keyGeneration != n.keyGeneration
}

// isKeyRevoked reports whether the process knows that its own key is revoked.
func (p *process) isKeyRevoked() bool {
	return p.verifier.Log.Members.GetKeys(p.node.id).IsRevoked(p.disk.keyGeneration)
}

func (p *process) checkOwnKey() {
	if p.verifier.Active && p.verifier.Log.Members.GetAddressBook().GetKeys(p.node.id).IsRevoked(p.disk.keyGeneration) {
		reportViolation("revocation", "%s is active, although its address book revokes its key", p)
	}
}

// admitPeer does what the event loop does before it delivers sender's messages.
func (p *process) admitPeer(from host.Peer, sender *process) bool {
	isAdmitted := p.verifier.AdmitPeer(from, sender.disk.getKey(from.Node))
	if isAdmitted && p.verifier.Log.Members.GetAddressBook().GetKeys(from.Node).IsRevoked(sender.disk.keyGeneration) {
		reportViolation("revocation", "%s admitted %s, whose key its address book revokes", p, sender)
	}
	p.mesh.markIf(revokedSender, !isAdmitted)
	return isAdmitted
}

// revokeKeys is `identity revoke`. It returns the address book to publish.
func (n *node) revokeKeys() authority.Signed {
	book := &n.mesh.addressBook
	book.Version++
	book.Find(n.id).Keys = topology.KeyState{MinGeneration: topology.KeyGeneration(book.Version), AwaitsReplacement: true}
	n.mesh.logf("%s is revoked", n.id)
	return n.mesh.signAddressBook()
}

// replaceKeys is `topology replace`: the node gets a new key and an empty disk,
// and its old machine is left as it is. It returns the address book to publish.
func (n *node) replaceKeys(isMoved bool) authority.Signed {
	m := n.mesh
	generation := topology.KeyGeneration(m.addressBook.Version + 1)
	m.addressBook.Find(n.id).Keys = topology.KeyState{MinGeneration: generation, Hash: hashKey(n.id, generation, false)}
	if isMoved {
		m.placeNodes(n.id)
	} else {
		m.addressBook.Version++
		n.placement = placement{address: n.address, addressBook: m.signAddressBook(), keyGeneration: generation}
	}
	m.logf("%s gets key generation %d", n.id, n.keyGeneration)
	n.addDisk(emptyImage)
	return n.addressBook
}

// revokeMachine replaces a node, perhaps after revoking it. Unlike after
// moveNode, the old machine may never have stopped.
func (g *faultGenerator) revokeMachine(p *process) {
	n := p.node
	if g.hasAdminDirectory || n.hasCopy() || !g.canBeDuplicated(n) {
		return
	}
	books := []authority.Signed{n.revokeKeys(), n.replaceKeys(g.drawBool(0.5))}
	for _, signed := range books[g.random.IntN(2):] {
		g.publishAddressBook(signed)
	}
	if g.drawBool(0.5) {
		// The old machine keeps running for as long as nobody tells it.
		g.addFilter(func(sent *packet) bool { return sent.to.Node == n.id && hasType[*wire.AddressBook](sent) })
	}
	g.scheduleStart(n)
}
