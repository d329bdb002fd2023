package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
)

var addressBookCache cache[string, authority.Signed]

// placement says where a copy of a node runs.
type placement struct {
	// address is the copy's listening address. It is empty for a stray copy.
	address string
	// addressBook is the one in the copy's configuration.
	addressBook   authority.Signed
	keyGeneration topology.KeyGeneration
	// hasForeignKey is set if the CA has certified a second key of that generation, which no address book lists.
	hasForeignKey bool
	// apiAddress and issuedKeyHash are set if a production command has placed the copy. Otherwise, address serves the API too.
	apiAddress    string
	issuedKeyHash topology.KeyHash
}

func (p *placement) getKey(id topology.NodeID) topology.NodeKey {
	return topology.NodeKey{Generation: p.keyGeneration, Hash: cmp.Or(p.issuedKeyHash, hashKey(id, p.keyGeneration, p.hasForeignKey))}
}

func hashKey(id topology.NodeID, generation topology.KeyGeneration, isForeign bool) topology.KeyHash {
	hash := topology.KeyHash{1, byte(id), byte(generation)}
	if isForeign {
		hash[0] = 2
	}
	return hash
}

func (p *placement) isStray() bool { return p.address == "" }

// placeNodes gives each of ids a new address, in a new version of the address book.
func (m *mesh) placeNodes(ids ...topology.NodeID) authority.Signed {
	book := &m.addressBook
	book.Version++
	for _, id := range ids {
		book.Find(id).Peer = fmt.Sprintf("%s.version-%d", id, book.Version)
		book.Find(id).API = book.Find(id).Peer
	}
	signed := m.signAddressBook()
	for _, id := range ids {
		m.getNode(id).placement = placement{address: book.Find(id).Peer, addressBook: signed, keyGeneration: book.Find(id).Keys.MinGeneration}
	}
	return signed
}

func (m *mesh) signAddressBook() authority.Signed {
	book := &m.addressBook
	return addressBookCache.getValue(string(codec.Append(nil, book)), func() authority.Signed { return meshAuthority.Sign(book) })
}

func (m *mesh) placeAllNodes(hasSites bool) {
	m.addressBook.Nodes = make([]topology.Address, len(m.nodes))
	ids := make([]topology.NodeID, len(m.nodes))
	for index, n := range m.nodes {
		ids[index], m.addressBook.Nodes[index].Keys.Hash = n.id, hashKey(n.id, 0, false)
		if hasSites {
			m.addressBook.Nodes[index].Site = fmt.Sprint("site-", m.layout.Slot(n.id)/2)
		}
	}
	m.placeNodes(ids...)
}

// findAddressedProcess returns the process that sender's address book leads to, or nil.
func (n *node) findAddressedProcess(sender *process) *process {
	if !sender.verifier.Log.Members.GetAddressBook().Has(n.id) {
		return nil
	}
	return n.findProcessAt(sender.verifier.Log.Members.GetAddressBook().Find(n.id).Peer, int(n.routes>>n.mesh.getIndex(sender.node.id)&1))
}

// findProcessAt returns a process that listens at address, or nil. Of two, choice selects one.
func (n *node) findProcessAt(address string, choice int) *process {
	for offset := range n.disks {
		if d := n.disks[(choice+offset)%len(n.disks)]; d.process != nil && d.address == address {
			return d.process
		}
	}
	return nil
}

// repairRoutes makes the node's address lead all senders to the same copy.
func (n *node) repairRoutes() {
	if n.routes != ^uint64(0) && n.routes != 0 {
		n.routes = -(n.routes & 1)
	}
	n.mesh.schedule(0, n.switchOffIsolatedCopy)
}

// switchOffIsolatedCopy stops a surplus copy whose peers have all moved. No message
// can tell it to exit. Every other surplus copy must exit by itself.
func (n *node) switchOffIsolatedCopy() {
	for _, d := range n.disks {
		if len(n.disks) == 1 || d.process == nil || d.address == n.address && (d == n.current || d.process == n.findAddressedProcess(d.process)) {
			continue
		}
		known := d.process.verifier.Log.Members.GetAddressBook()
		if n.mesh.countOwners(n.group, func(peer *node) bool {
			return peer != n && known.Has(peer.id) && known.Find(peer.id).Peer == peer.address
		}) == 0 {
			n.switchOff(d)
			return
		}
	}
}

// startStray starts a copy of the node from content, at an address that no address
// book has. It does not count as a stale disk: any number of them must be harmless.
func (n *node) startStray(content image) *process {
	n.mesh.logf("%s gets a stray copy", n.id)
	n.mesh.mark(strayCopy)
	unlisted := placement{addressBook: n.addressBook, keyGeneration: n.keyGeneration}
	stray := &disk{image: content, placement: unlisted}
	if n.mesh.layout.Replicas > 1 { // With peers, even a false declaration is harmless.
		stray.machine = buildImagedMachine(content, host.AnchorMatched)
	}
	return startProcess(n, stray)
}

// switchOff stops the copy on d for good.
func (n *node) switchOff(d *disk) {
	if d.process != nil {
		d.process.crash()
	}
	n.removeDisk(d)
}

// detectRepeatedRecovery handles an active process that has begun to recover again.
// A superseded copy thereby becomes a stale disk, which the bound must allow.
func (p *process) detectRepeatedRecovery() {
	m, n := p.mesh, p.node
	if p.activationEnd == 0 || p.verifier.Active || p.verifier.Err() != nil {
		return
	}
	m.logf("%s recovers again", p)
	if p.disk != n.current && !n.isStale() && !m.canBeDuplicated(n) {
		p.verifier.Fail(host.ErrSuperseded)
		return
	}
	p.activationEnd, p.hasRecovered, p.hasBeenActive = 0, false, true
}

// checkCopiesSettled returns nil if no stray copy runs, and no owner has fenced a voter.
func (m *mesh) checkCopiesSettled() error {
	for _, n := range m.listUnretiredNodes() {
		voter := n.findVoter().verifier
		for _, owner := range m.getOwners(n.group) {
			if owner.findVoter().verifier.Vector[voter.Slot] > voter.Vector[voter.Slot] {
				return fmt.Errorf("%s has fenced %s, which still runs", owner.id, n.id)
			}
		}
	}
	index := slices.IndexFunc(m.processes, func(p *process) bool { return p.disk.isStray() && p.isRunning() })
	if index >= 0 {
		return fmt.Errorf("the stray copy %s still runs", m.processes[index])
	}
	return nil
}

// startStrays runs stray copies of one node, of its group or of the whole mesh.
func (g *faultGenerator) startStrays(p *process) {
	if g.layout.Replicas == 1 {
		return // a copy without peers or witnesses has nobody to ask
	}
	for _, n := range drawElement(g.random, []*node{p.node}, g.getOwners(p.node.group), g.nodes) {
		stray := n.startStray(drawElement(g.random, image{}, n.drawBackup()))
		if g.drawBool(0.5) {
			stray.addRehearsal()
		}
		stray.schedule(g.drawDuration(4*g.maxFaultDuration), stray.crash)
	}
}

// moveNode is `topology replace` of the first release, which kept the old
// key valid: the node gets a new address and an empty disk. The old machine may
// start again, and few nodes may learn the address.
func (g *faultGenerator) moveNode(p *process) {
	n := p.node
	if g.hasAdminDirectory || n.hasCopy() || !g.canBeDuplicated(n) || n.keyGeneration > 0 {
		return
	}
	g.mark(replacedMachine)
	oldMachine := n.disks[0]
	if int(n.group) >= g.genesis.GroupCount || n.id.IsAdded() {
		// Nodes take a move of an added node without a new key for another copy's addition.
		g.addressBook.Find(n.id).Keys = topology.KeyState{MinGeneration: topology.KeyGeneration(g.addressBook.Version + 1)}
	}
	signed := g.placeNodes(n.id)
	n.replaceDisk(emptyImage)
	if g.drawBool(0.5) {
		n.disks = append(n.disks, oldMachine)
	}
	g.scheduleStart(n)
	g.publishAddressBook(signed)
}

// publishAddressBook installs signed at none, some or all of the nodes.
func (g *faultGenerator) publishAddressBook(signed authority.Signed) {
	informedRate := drawElement(g.random, 0, 0.5, 1)
	for _, other := range g.nodes {
		if informed := other.findProcess(0); informed != nil && g.drawBool(informedRate) {
			informed.installAddressBook(signed)
		}
	}
}

func (p *process) installAddressBook(signed authority.Signed) {
	p.runEvent(func() {
		if err := p.verifier.Log.Members.InstallAddressBook(signed); err != nil {
			reportViolation("the address book", "%s rejected version %d: %v", p, p.mesh.addressBook.Version, err)
		}
	})
}

// commitAddressBook is the end of each command that changes the address book. It repeats the book at the
// owners of group 0 until a majority has stored it, and leaves every other node to the protocol.
func (m *mesh) commitAddressBook(version uint64) {
	if m.hasAdminDirectory || version != m.addressBook.Version {
		return
	}
	findProcess := func(n *node) *process { return n.findProcessAt(n.address, int(n.routes&1)) }
	hasBook := func(n *node) bool {
		p := findProcess(n)
		return p != nil && p.verifier.Err() == nil && p.verifier.Log.Members.GetAddressBook().Version >= version
	}
	for _, n := range m.getOwners(topology.RegistryGroup) {
		if m.countOwners(topology.RegistryGroup, hasBook) >= m.layout.Majority() {
			return
		}
		if p := findProcess(n); p != nil && !hasBook(n) {
			p.installAddressBook(m.signAddressBook())
		}
	}
	m.schedule(time.Second, func() { m.commitAddressBook(version) })
}
