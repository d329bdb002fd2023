package directory

import (
	"cmp"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
)

// UnnamedReporter stands for the callers of SetNodes. It confirms no address, and withdraws no revocation.
const UnnamedReporter = ^topology.NodeID(0)

// report is the origin of a list of nodes. Any one verifier's report may be false.
type report struct {
	reporter topology.NodeID
	// link identifies the connection. It is nil for UnnamedReporter.
	link               any
	addressBookVersion uint64
	// followsFailure means that the known addresses have led to no majority.
	followsFailure bool
	// keyGeneration is that of the reporter's TLS key.
	keyGeneration topology.KeyGeneration
}

// supersedes reports whether r, if its reporter is honest, has every revocation that the same reporter had in
// earlier. That holds only within one connection: a later start or a replacement may have a divergent address book.
func (r report) supersedes(earlier report) bool {
	isLater := r.addressBookVersion >= earlier.addressBookVersion && topology.IsSameGeneration(r.addressBookVersion, earlier.addressBookVersion)
	return r.link != nil && r.link == earlier.link && isLater
}

type revocationReport struct {
	report
	minKeyGeneration topology.KeyGeneration
	// deniers has the slots of the node's peers that have lacked this revocation after that of the reporter's key.
	deniers quorum.Slots
}

type knownNode struct {
	clientwire.Node
	// addressBookVersion and reporter are those of Endpoint. It isConfirmed once another verifier has reported it.
	addressBookVersion uint64
	reporter           topology.NodeID
	isConfirmed        bool
	// wasReached means that a handshake has shown the node's certificate, so its ID is not false.
	wasReached bool
	// previousEndpoint is what an unconfirmed Endpoint has replaced without a new key. Lookups still use it.
	previousEndpoint string
	// revocations has one element per reporter. MinKeyGeneration is their maximum.
	revocations []revocationReport
}

// joinRevocation lets only its own reporter withdraw a revocation. Other verifiers cannot
// outvote it, because they may be the revoked ones, or be cut off with them.
func (n *knownNode) joinRevocation(r report, minKeyGeneration topology.KeyGeneration) {
	index := slices.IndexFunc(n.revocations, func(known revocationReport) bool { return known.reporter == r.reporter })
	switch {
	case index < 0 && minKeyGeneration > 0:
		n.revocations = append(n.revocations, revocationReport{report: r, minKeyGeneration: minKeyGeneration})
	case index >= 0 && (minKeyGeneration > n.revocations[index].minKeyGeneration || r.supersedes(n.revocations[index].report)):
		n.revocations[index] = revocationReport{report: r, minKeyGeneration: minKeyGeneration}
	}
	n.updateMinKeyGeneration()
}

func (n *knownNode) updateMinKeyGeneration() {
	n.MinKeyGeneration = 0
	for _, known := range n.revocations {
		n.MinKeyGeneration = max(n.MinKeyGeneration, known.minKeyGeneration)
	}
}

// dropOrphanedRevocations counts r against each revocation of node that it lacks, and whose reporter's own key has been revoked
// by then. The command that did so had read every confirmed revocation, so one that a majority of the node's peers lacks afterwards
// was never confirmed. No cut-off machine can deny one, because it does not know of the reporter's revocation.
func (d *Directory) dropOrphanedRevocations(r report, node clientwire.Node) {
	known, layout := d.nodes[node.ID], d.GetLayout()
	if known.MinKeyGeneration <= node.MinKeyGeneration || r.link == nil || layout.Replicas == 0 || r.reporter == node.ID ||
		layout.Group(r.reporter) != layout.Group(node.ID) || r.keyGeneration < d.nodes[r.reporter].MinKeyGeneration {
		return
	}
	for index := range known.revocations {
		revocation := &known.revocations[index]
		isOrphaned := slices.ContainsFunc(d.nodes[revocation.reporter].revocations, func(removal revocationReport) bool {
			return removal.minKeyGeneration > revocation.keyGeneration && removal.reporter == r.reporter
		})
		if isOrphaned && revocation.minKeyGeneration > node.MinKeyGeneration {
			revocation.deniers |= bitset.Only(layout.Slot(r.reporter))
		}
	}
	known.revocations = slices.DeleteFunc(known.revocations, func(revocation revocationReport) bool { return revocation.deniers.Count() >= layout.Majority() })
	previous := known.MinKeyGeneration
	if known.updateMinKeyGeneration(); known.MinKeyGeneration != previous {
		known.setAddress(r, node.Endpoint, "")
		d.fallbacks = nil
	}
	d.nodes[node.ID] = known
}

// joinNode adds what r says of the node. A version that only one verifier has reported outranks no address for good.
func (n *knownNode) joinNode(r report, reported clientwire.Node) {
	previousGeneration := n.MinKeyGeneration
	n.ID = reported.ID
	n.joinRevocation(r, reported.MinKeyGeneration)
	// A lookup reply has each address with its key. GetTopology may have a revocation before its address book does.
	hasOtherKey := n.MinKeyGeneration != previousGeneration && r.reporter != UnnamedReporter
	isRepair := r.followsFailure && !n.isConfirmed && reported.MinKeyGeneration == n.MinKeyGeneration
	switch {
	case n.MinKeyGeneration.IsRetired():
		*n = knownNode{Node: clientwire.Node{ID: n.ID, MinKeyGeneration: n.MinKeyGeneration}, revocations: n.revocations}
	case n.Endpoint == "", hasOtherKey:
		n.setAddress(r, reported.Endpoint, "")
	case reported.Endpoint != n.Endpoint:
		if r.addressBookVersion >= n.addressBookVersion || isRepair {
			n.setAddress(r, reported.Endpoint, cmp.Or(n.previousEndpoint, n.Endpoint))
		}
	case r.addressBookVersion > n.addressBookVersion:
		n.setAddress(r, n.Endpoint, n.previousEndpoint)
	case !n.isConfirmed && r.reporter != UnnamedReporter:
		n.addressBookVersion = r.addressBookVersion
		if n.isConfirmed = n.reporter != r.reporter && n.reporter != UnnamedReporter; n.isConfirmed {
			n.previousEndpoint = ""
		}
		n.reporter = r.reporter
	}
	if n.Endpoint == reported.Endpoint {
		n.Site = reported.Site
	}
}

func (n *knownNode) setAddress(r report, endpoint, previousEndpoint string) {
	n.Endpoint, n.previousEndpoint = endpoint, previousEndpoint
	n.addressBookVersion, n.reporter, n.isConfirmed = r.addressBookVersion, r.reporter, false
}

// MarkReached records that a handshake has shown the certificate of node.
func (d *Directory) MarkReached(node topology.NodeID) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	known := d.nodes[node]
	known.wasReached = true
	d.nodes[node] = known
}

// joinNodes requires the mutex. If r follows a failure, nodes must be empty or the whole address book.
func (d *Directory) joinNodes(r report, nodes []clientwire.Node) {
	hasNewList := false
	for _, reported := range nodes {
		known := d.nodes[reported.ID]
		before, wasListed := known, known.Endpoint != ""
		known.joinNode(r, reported)
		if known.Node != before.Node || known.previousEndpoint != before.previousEndpoint || known.MinKeyGeneration.IsRetired() {
			d.fallbacks = nil
		}
		d.nodes[reported.ID], hasNewList = known, hasNewList || wasListed != (known.Endpoint != "")
		if known.MinKeyGeneration.IsRetired() {
			d.retiredEndpoints[reported.Endpoint] = reported.ID
		}
	}
	for _, reported := range nodes {
		wasListed := d.nodes[reported.ID].Endpoint != ""
		d.dropOrphanedRevocations(r, reported)
		hasNewList = hasNewList || wasListed != (d.nodes[reported.ID].Endpoint != "")
	}
	if r.followsFailure && len(nodes) > 0 {
		isReported := make(map[topology.NodeID]bool, len(nodes))
		for _, reported := range nodes {
			isReported[reported.ID] = true
		}
		for _, id := range d.nodeIDs {
			if known := d.nodes[id]; !isReported[id] && !known.isConfirmed && !known.wasReached {
				known.setAddress(report{}, "", "")
				d.nodes[id], hasNewList = known, true
			}
		}
	}
	if hasNewList {
		d.nodeIDs, d.fallbacks = nil, nil // readers may still hold the previous list
		for id, known := range d.nodes {
			if known.Endpoint != "" {
				d.nodeIDs = append(d.nodeIDs, id)
			}
		}
		slices.Sort(d.nodeIDs)
	}
}
