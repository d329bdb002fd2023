package collector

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
	// nodeIDs lists the nodes that have an endpoint. Those of retired groups have none.
	nodeIDs    []topology.NodeID
	placements map[string][]clientwire.Placement // by committee
	// A page is a lookup of all addresses and placements from one epoch ID on. The pages read so
	// far had the address book of addressBookVersion, and all epochs below nextEpochID.
	addressBookVersion uint64
	nextEpochID        uint32
	refresh            refreshSchedule
}

// NewDirectory returns a directory that is filled from the verifiers at seeds.
// A node passes its mesh's group size as trustedReplicas, and a client passes 0.
func NewDirectory(seeds []string, trustedReplicas int) *Directory {
	seeds = slices.Compact(slices.Sorted(slices.Values(seeds)))
	return &Directory{
		seeds: seeds, GroupSize: newGroupSize(trustedReplicas),
		nodes: make(map[topology.NodeID]knownNode), placements: make(map[string][]clientwire.Placement),
		retiredEndpoints: make(map[string]topology.NodeID),
	}
}

// SetReloadedSeeds replaces the seeds that lookups use in addition to the first ones.
func (d *Directory) SetReloadedSeeds(seeds []string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.reloadedSeeds = seeds
}

// ListSeeds returns the first and the reloaded seeds, in order.
func (d *Directory) ListSeeds() []string {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(d.seeds, d.reloadedSeeds))))
}

// getReplicas returns the group size, or 0 while it is not confirmed.
func (d *Directory) getReplicas() int { return d.GroupSize.getReplicas() }

// SetNodes joins the addresses of an address book.
func (d *Directory) SetNodes(addressBookVersion uint64, nodes []clientwire.Node) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.joinNodes(report{reporter: unnamedReporter, addressBookVersion: addressBookVersion}, nodes)
}

// joinReply adds the reply of link to l.
func (d *Directory) joinReply(l *lookup, link *Link, reply *clientwire.LookupReply) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.joinNodes(report{link.Node, link, reply.AddressBookVersion, l.followsFailure}, reply.Nodes)
	for _, placement := range reply.Placements {
		d.addPlacement(placement)
	}
	if !l.isPage() {
		return
	}
	d.nextEpochID = min(reply.NextEpochID, noPlacements-1)
	if len(reply.Nodes) > 0 {
		d.addressBookVersion = reply.AddressBookVersion
	} else if reply.AddressBookVersion < d.addressBookVersion {
		d.addressBookVersion = 0 // A false version would hide every later address book.
	}
}

// joinAnnouncement adds the nodes that link has sent ahead of a vote.
func (d *Directory) joinAnnouncement(link *Link, announcement *clientwire.LookupReply) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.joinNodes(report{reporter: link.Node, link: link, addressBookVersion: announcement.AddressBookVersion}, announcement.Nodes)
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

// forgetEpoch drops a placement that an owner has contradicted, as after a compaction or a restore.
func (d *Directory) forgetEpoch(key certificate.Key) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if known, isKnown := d.placements[key.Committee]; isKnown {
		d.placements[key.Committee] = slices.DeleteFunc(known, func(p clientwire.Placement) bool { return p.Epoch == key.Epoch })
	}
}

// getNode returns a node whose Endpoint is empty if it is unknown.
func (d *Directory) getNode(id topology.NodeID) clientwire.Node {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.nodes[id].Node
}

// CheckKey returns an error if the TLS key of node with that generation is revoked.
func (d *Directory) CheckKey(node topology.NodeID, generation topology.KeyGeneration) error {
	if lowest := d.getNode(node).MinKeyGeneration; generation < lowest {
		return fmt.Errorf("the key of %s is revoked: it has generation %d, expected at least %d", node, generation, lowest)
	}
	return nil
}

// listNodeIDs returns the known nodes. The caller must not modify the result.
func (d *Directory) listNodeIDs() []topology.NodeID {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	return d.nodeIDs
}

// ListGroups returns, in order, the groups of the known nodes.
func (d *Directory) ListGroups() []topology.GroupID {
	groups := make(map[topology.GroupID]bool)
	if layout := (topology.Layout{Replicas: d.getReplicas()}); layout.Replicas > 0 {
		for _, id := range d.listNodeIDs() {
			groups[layout.Group(id)] = true
		}
	}
	return slices.Sorted(maps.Keys(groups))
}

func (d *Directory) isEndpointRetired(endpoint string) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	node, isKnown := d.retiredEndpoints[endpoint]
	return isKnown && d.nodes[node].MinKeyGeneration.IsRetired()
}
