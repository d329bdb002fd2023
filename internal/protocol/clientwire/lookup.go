package clientwire

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// MaxLookupReplyBytes bounds a LookupReply, the largest frame that a client receives.
const MaxLookupReplyBytes = 16 << 20

// Lookup asks any verifier where keys belong.
type Lookup struct {
	ID RequestID
	// Key selects one placement, and the addresses of the key's owners. Such a reply
	// fits in a new connection's first round trip. An unregistered epoch gets an Abstention.
	// If Key.Committee is empty, the reply is instead a page of the current epochs
	// (registry.State.GetCurrentPlacements) from FirstEpochID on.
	Key          certificate.Key
	FirstEpochID uint32
	// AddressBookVersion is that of the last complete list of nodes that the client
	// has. A page includes the list only if the verifier's is newer.
	AddressBookVersion uint64
	// IncludeMeshName asks for LookupReply.MeshName.
	IncludeMeshName bool
}

func (*Lookup) getKind() kind { return kindLookup }

// Code implements codec.Value.
func (m *Lookup) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Key(&m.Key, c)
	codec.Uint(c, &m.FirstEpochID)
	codec.Uint(c, &m.AddressBookVersion)
	c.TrailingBool(&m.IncludeMeshName)
}

// Node says where a verifier's API port is.
type Node struct {
	ID       topology.NodeID
	Endpoint string
	// MinKeyGeneration revokes the node's TLS keys of lower generations.
	MinKeyGeneration topology.KeyGeneration
	Site             topology.SiteID
}

// Placement lists the groups of a committee epoch.
type Placement struct {
	Committee string
	Epoch     uint64
	Stripes   topology.Stripes
}

// AnnouncementID is the ID of a LookupReply that answers no request. It has the nodes of the sender's group, and
// precedes a vote whose sender knows of a revocation there that it has not yet sent on this connection.
const AnnouncementID RequestID = 0

// LookupReply answers a Lookup.
type LookupReply struct {
	ID                 RequestID
	Replicas           int // as in Vote
	AddressBookVersion uint64
	Nodes              []Node
	Placements         []Placement
	// NextEpochID continues a page. It equals EpochCount on the last one.
	NextEpochID, EpochCount uint32
	// MeshName is empty unless the Lookup has asked for it.
	MeshName string
}

func (*LookupReply) getKind() kind { return kindLookupReply }

// Code implements codec.Value.
func (m *LookupReply) Code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Uint(c, &m.Replicas)
	if m.Replicas < 1 || m.Replicas > topology.MaxReplicas {
		c.Fail("replicas is %d, expected 1 to %d", m.Replicas, topology.MaxReplicas)
	}
	codec.Uint(c, &m.AddressBookVersion)
	codec.Slice(c, &m.Nodes, func(node *Node, c *codec.Coder) {
		codec.Uint(c, &node.ID)
		c.String(&node.Endpoint)
		codec.Uint(c, &node.MinKeyGeneration)
		codec.Uint(c, &node.Site)
	})
	codec.Slice(c, &m.Placements, func(placement *Placement, c *codec.Coder) {
		c.String(&placement.Committee)
		codec.Uint(c, &placement.Epoch)
		codec.Slice(c, (*[]topology.GroupID)(&placement.Stripes), func(group *topology.GroupID, c *codec.Coder) { codec.Uint(c, group) })
		if len(placement.Stripes) == 0 {
			c.Fail("committee %q epoch %d has no stripe", placement.Committee, placement.Epoch)
		}
	})
	codec.Uint(c, &m.NextEpochID)
	codec.Uint(c, &m.EpochCount)
	c.TrailingString(&m.MeshName)
}
