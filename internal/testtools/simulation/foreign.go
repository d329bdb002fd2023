package simulation

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// otherAuthority belongs to a second mesh with the same name.
var (
	otherAuthority   = authority.Signer{Mesh: meshAuthority.Mesh, PrivateKey: ed25519.NewKeyFromSeed([]byte("the authority of the second mesh"))}
	otherAddressBook = otherAuthority.Sign(&topology.AddressBook{Version: 1})
)

// inertEnvironment belongs to a start that must have no effect.
type inertEnvironment struct{}

func (inertEnvironment) Send(host.Peer, wire.Encoded) {
	reportViolation("the store's identity", "a node on a foreign disk sent a message")
}

func (inertEnvironment) Offload(host.WorkKind, func(), func()) {}

// removeRecords returns the image without the records that match.
func (i image) removeRecords(matches func(storage.Key) bool) image {
	i.records = slices.DeleteFunc(slices.Clone(i.records), func(r logRecord) bool { return matches(r.Key) })
	return i
}

// removeIdentity returns the image as a release without identities would have written it.
func (i image) removeIdentity() image {
	return i.removeRecords(func(key storage.Key) bool { return key.Space == host.SpaceFormat && key.Round > 0 })
}

// requireRejection starts node id of this mesh or of the other on content, which it must
// refuse without a write. It returns the node's error message.
func (m *mesh) requireRejection(id topology.NodeID, isOtherMesh bool, content image) string {
	p := &process{mesh: m, node: m.getNode(id), disk: &disk{image: content}}
	p.store = openStore(p)
	config := protocol.Config{AddressBook: m.getNode(id).addressBook, Host: host.Config{
		ID: id, Genesis: m.genesis, Store: p.store, Environment: inertEnvironment{}, Machine: p,
		Random: rand.New(rand.NewPCG(0, 0)), Logger: slog.New(slog.DiscardHandler),
	}}
	if isOtherMesh {
		config.Host.Genesis.Anchor, config.AddressBook, config.FingerprintKey = otherAuthority.Anchor(), otherAddressBook, record.FingerprintKey{1}
	}
	v := protocol.New(config, p.getTime())
	v.Flush()
	if !errors.Is(v.Err(), host.ErrForeignStore) || p.store.end != content.end {
		reportViolation("the store's identity", "%s wrote %d bytes to a foreign disk, and has the error %v", id, p.store.end-content.end, v.Err())
	}
	return v.Err().Error()
}

// swapDisks starts p's node and another on each other's disks, and p's disk in another
// mesh. The operator then corrects the mistake, and no disk may have become stale.
func (g *faultGenerator) swapDisks(p *process) {
	pair := []*node{p.node, drawElement(g.random, g.nodes...)}
	for index, n := range pair {
		if n.findVoter() == nil {
			continue
		}
		g.mark(foreignDisk)
		content, other := n.current.image, pair[1-index]
		g.requireRejection(n.id, true, content)
		if other != n {
			g.requireRejection(other.id, false, content)
		}
		if g.layout.Slot(other.id) != g.layout.Slot(n.id) && !g.layout.HasAddedOwner { // The first release had no added owners.
			g.requireRejection(other.id, false, content.removeIdentity())
		}
		n.crash()
		g.scheduleStart(n)
	}
}
