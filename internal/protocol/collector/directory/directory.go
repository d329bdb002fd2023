// Package directory holds what a client knows of the mesh: addresses, revoked keys, placements and the group size.
package directory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// A directory forgets a committee's lowest epoch beyond maxEpochsPerCommittee,
// and all placements beyond maxCommittees. Either costs one lookup.
const (
	maxEpochsPerCommittee = 4
	maxCommittees         = 1 << 16
)

// Directory is what a client knows of the mesh's nodes and placements. It is safe
// for concurrent use, so the collectors of several identities may share one.
//
// A false address or placement can only delay a call, because a vote counts for
// the node in the TLS certificate, and an owner checks that the key is its own.
// A false group size could make one vote a majority, so it comes from the CA.
type Directory struct {
	GroupSize *GroupSize
	seeds     []string

	mutex sync.RWMutex
	// reloadedSeeds are the endpoints that the configuration has had most recently.
	reloadedSeeds    []string
	nodes            map[topology.NodeID]knownNode
	retiredEndpoints map[string]topology.NodeID
	// configuredMinGenerations has the revocations of the client's own files, which no verifier can withdraw.
	configuredMinGenerations map[topology.NodeID]topology.KeyGeneration
	// nodeIDs lists the nodes that have an endpoint. Those of retired groups have none.
	nodeIDs []topology.NodeID
	// fallbacks caches the result of listFallbacks, which takes time for every node. It is nil after a change.
	fallbacks  *fallbackEndpoints
	placements map[string][]clientwire.Placement // by committee
	// A page is a lookup of all addresses and placements from one epoch ID on. The pages read so
	// far had the address book of addressBookVersion, and all epochs below nextEpochID.
	addressBookVersion uint64
	nextEpochID        uint32
	refresh            refreshSchedule
	meshName           string
}

// New returns a directory that is filled from the verifiers at seeds.
// A node passes its mesh's initial group size as trustedReplicas, and a client passes 0.
func New(seeds []string, trustedReplicas int) *Directory {
	seeds = slices.Compact(slices.Sorted(slices.Values(seeds)))
	return &Directory{
		seeds: seeds, GroupSize: newGroupSize(trustedReplicas),
		nodes: make(map[topology.NodeID]knownNode), placements: make(map[string][]clientwire.Placement),
		retiredEndpoints: make(map[string]topology.NodeID), configuredMinGenerations: make(map[topology.NodeID]topology.KeyGeneration),
	}
}

// HasSeeds is false on a verifier, which fills its directory with SetNodes.
func (d *Directory) HasSeeds() bool { return len(d.seeds) > 0 }

// SetReloadedSeeds replaces the seeds that lookups use in addition to the first ones.
func (d *Directory) SetReloadedSeeds(seeds []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reloadedSeeds, d.fallbacks = seeds, nil
}

// ListSeeds returns the first and the reloaded seeds, in order.
func (d *Directory) ListSeeds() []string {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.listSeeds()
}

func (d *Directory) listSeeds() []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.seeds, d.reloadedSeeds))))
}

// GetLayout returns the layout, whose Replicas is 0 while the group size is not confirmed.
func (d *Directory) GetLayout() topology.Layout { return d.GroupSize.getLayout() }

// GetMeshName returns the name in the latest lookup's reply, or "". A false one only wastes the client's signature
// checks, because a request names the mesh for which it was checked.
func (d *Directory) GetMeshName() string {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.meshName
}

// SetNodes joins the addresses of an address book.
func (d *Directory) SetNodes(addressBookVersion uint64, nodes []clientwire.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.joinNodes(report{reporter: UnnamedReporter, addressBookVersion: addressBookVersion}, nodes)
}

// SetReportedNodes is SetNodes for a list from the verifier origin, whose revocations can end with its key.
func (d *Directory) SetReportedNodes(origin Origin, addressBookVersion uint64, nodes []clientwire.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.fallbacks = nil
	addresses := make([]clientwire.Node, len(nodes))
	for index, node := range nodes {
		known := d.nodes[node.ID]
		known.joinRevocation(report{reporter: origin.Node, keyGeneration: origin.KeyGeneration, addressBookVersion: addressBookVersion}, node.MinKeyGeneration)
		d.nodes[node.ID], addresses[index] = known, clientwire.Node{ID: node.ID, Endpoint: node.Endpoint, Site: node.Site}
	}
	d.joinNodes(report{reporter: UnnamedReporter, addressBookVersion: addressBookVersion}, addresses)
}

// Origin is the verifier that sent a reply.
type Origin struct {
	Node topology.NodeID
	// KeyGeneration is that of its TLS key.
	KeyGeneration topology.KeyGeneration
	// Link identifies the connection, and must be comparable.
	Link any
	// FollowsFailure means that the known addresses have led to no majority.
	FollowsFailure bool
}

// JoinReply adds the reply to a lookup.
func (d *Directory) JoinReply(origin Origin, reply *clientwire.LookupReply, isPage bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.joinNodes(report{origin.Node, origin.Link, reply.AddressBookVersion, origin.FollowsFailure, origin.KeyGeneration}, reply.Nodes)
	if certificate.ValidateName("mesh", reply.MeshName) == nil {
		d.meshName = reply.MeshName
	}
	for _, placement := range reply.Placements {
		d.addPlacement(placement)
	}
	if !isPage {
		return
	}
	d.nextEpochID = min(reply.NextEpochID, NoPlacements-1)
	if len(reply.Nodes) > 0 {
		d.addressBookVersion = reply.AddressBookVersion
	} else if reply.AddressBookVersion < d.addressBookVersion {
		d.addressBookVersion = 0 // A false version would hide every later address book.
	}
}

// JoinOverduePage adds the placements of a page from firstEpochID on. It ignores the addresses, which may be outdated by now.
func (d *Directory) JoinOverduePage(firstEpochID uint32, reply *clientwire.LookupReply) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nextEpochID != firstEpochID { // Another read has had this page.
		return
	}
	for _, placement := range reply.Placements {
		d.addPlacement(placement)
	}
	d.nextEpochID = min(reply.NextEpochID, NoPlacements-1)
}

func (d *Directory) addPlacement(added clientwire.Placement) {
	known := slices.DeleteFunc(d.placements[added.Committee], func(p clientwire.Placement) bool { return p.Epoch == added.Epoch })
	if len(known) == maxEpochsPerCommittee {
		slices.SortFunc(known, func(a, b clientwire.Placement) int { return cmp.Compare(b.Epoch, a.Epoch) })
		known = known[:len(known)-1]
	}
	if len(d.placements) >= maxCommittees {
		clear(d.placements)
	}
	d.placements[added.Committee] = append(known, added)
}

// FindStripes returns the placement of key's epoch, or nil.
func (d *Directory) FindStripes(key certificate.Key) topology.Stripes {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, placement := range d.placements[key.Committee] {
		if placement.Epoch == key.Epoch {
			return placement.Stripes
		}
	}
	return nil
}

// ForgetEpoch drops a placement that an owner has contradicted, as after a compaction or a restore.
func (d *Directory) ForgetEpoch(key certificate.Key) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known, isKnown := d.placements[key.Committee]; isKnown {
		d.placements[key.Committee] = slices.DeleteFunc(known, func(p clientwire.Placement) bool { return p.Epoch == key.Epoch })
	}
}

// GetNode returns a node whose Endpoint is empty if it is unknown.
func (d *Directory) GetNode(id topology.NodeID) clientwire.Node {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	node := d.nodes[id].Node
	node.MinKeyGeneration = max(node.MinKeyGeneration, d.configuredMinGenerations[id])
	return node
}

// RevokeBelow permanently revokes the TLS keys of node below minGeneration.
func (d *Directory) RevokeBelow(node topology.NodeID, minGeneration topology.KeyGeneration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.configuredMinGenerations[node] = max(d.configuredMinGenerations[node], minGeneration)
}

// CheckKey returns an error if the TLS key of node with that generation is revoked.
func (d *Directory) CheckKey(node topology.NodeID, generation topology.KeyGeneration) error {
	if lowest := d.GetNode(node).MinKeyGeneration; generation < lowest {
		return fmt.Errorf("the key of %s is revoked: it has generation %d, expected at least %d", node, generation, lowest)
	}
	return nil
}

// ListNodeIDs returns the known nodes. The caller must not modify the result.
func (d *Directory) ListNodeIDs() []topology.NodeID {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.nodeIDs
}

// ListGroups returns, in order, the groups of the known nodes.
func (d *Directory) ListGroups() []topology.GroupID {
	groups := make(map[topology.GroupID]bool)
	if layout := d.GetLayout(); layout.Replicas > 0 {
		for _, id := range d.ListNodeIDs() {
			groups[layout.Group(id)] = true
		}
	}
	return slices.Sorted(maps.Keys(groups))
}
