package registry

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// SignerTable has the facts that decide which signers count: their lineage, the evidence against them (evidence.go),
// and their revocations (revoke.go).
type SignerTable struct {
	graph            lineage.Graph
	evidence         []*LoggedEvidence
	evidenceBySigner map[certificate.PublicKey]*LoggedEvidence
	revokedLineage   revocationTable
}

// FindSignerID returns the lineage ID under which publicKey is declared.
func (t *SignerTable) FindSignerID(publicKey certificate.PublicKey) (string, bool) {
	if node, found := t.graph.FindSigner(publicKey); found {
		return t.graph.GetID(node), true
	}
	return "", false
}

// Resolve returns the lineage relations among the members of epoch. The result
// is cached until an ancestor of a member gets a new parent.
func (t *SignerTable) Resolve(epoch *Epoch) *lineage.Relations {
	if epoch.relations == nil {
		t.cacheRelations(epoch)
	}
	return epoch.relations
}

func (t *SignerTable) cacheRelations(epoch *Epoch) {
	var nodes [certificate.MaxMembers]lineage.Node
	epoch.relations = t.graph.Relate(t.appendMemberNodes(nodes[:0], epoch))
}

func (t *SignerTable) appendMemberNodes(nodes []lineage.Node, epoch *Epoch) []lineage.Node {
	for index := range epoch.Members {
		node, _ := t.graph.FindNode(epoch.Members[index].ID)
		nodes = append(nodes, node)
	}
	return nodes
}

// ResolveEdgePrefix is Resolve for the first edgeCount edges of the lineage. It may omit relations, but adds none.
func (t *SignerTable) ResolveEdgePrefix(epoch *Epoch, edgeCount int) *lineage.Relations {
	if edgeCount == t.graph.EdgeCount() {
		return t.Resolve(epoch)
	}
	return t.graph.RelateByEdgePrefix(t.appendMemberNodes(nil, epoch), edgeCount)
}

func (t *SignerTable) listNodesBelow(edges []lineage.Edge) []lineage.Node {
	if len(edges) == 0 {
		return nil
	}
	children := make([]lineage.Node, len(edges))
	for index, edge := range edges {
		children[index] = edge.Child
	}
	return t.graph.ListDescendants(children)
}
