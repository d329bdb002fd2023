package registry

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// lineageChange is an overlay on a lineage graph. Its new nodes have the numbers
// that they will get when the change is applied.
type lineageChange struct {
	base      *lineage.Graph
	baseCount lineage.Node
	// added holds the IDs and keys of the new nodes, offset by baseCount.
	added lineage.Graph
	// promoted holds the IDs and keys of existing nodes that become signers.
	promoted lineage.Graph

	// edges start at new nodes and lateEdges at existing ones. pendingEdges are
	// in the base graph already, but not stored.
	edges, lateEdges, pendingEdges []lineage.Edge
}

func (c *lineageChange) prepare(base *lineage.Graph, declarations []Declaration, isEdgePending map[lineage.Edge]bool) error {
	c.base, c.baseCount = base, lineage.Node(base.NodeCount())
	keyCount, parentCount := 0, 0
	for index := range declarations {
		parentCount += len(declarations[index].Parents)
		if declarations[index].HasPublicKey() {
			keyCount++
		}
	}
	c.added.Reserve(len(declarations), keyCount, 0)
	c.edges = make([]lineage.Edge, 0, parentCount)

	// All IDs come before all edges, so that declarations may be in any order.
	nodes := make([]lineage.Node, len(declarations))
	for index := range declarations {
		var err error
		nodes[index], err = c.declareNode(&declarations[index])
		if err != nil {
			return &ItemError{Kind: KindLineage, Index: index, Err: err}
		}
	}
	for index, child := range nodes {
		for parentIndex, id := range declarations[index].Parents {
			switch parent, err := c.resolveReference("parents", parentIndex, id); {
			case err != nil:
				return &ItemError{Kind: KindLineage, Index: index, Err: err}
			case parent == child: // every node is its own ancestor already
			case child < c.baseCount:
				c.lateEdges = append(c.lateEdges, lineage.Edge{Child: child, Parent: parent})
			default:
				c.edges = append(c.edges, lineage.Edge{Child: child, Parent: parent})
			}
		}
	}
	slices.SortFunc(c.edges, compareEdges)
	slices.SortFunc(c.lateEdges, compareEdges)
	c.edges, c.lateEdges = slices.Compact(c.edges), slices.Compact(c.lateEdges)
	c.removeLoggedEdges(isEdgePending)
	return nil
}

func compareEdges(a, b lineage.Edge) int {
	return cmp.Compare(uint64(a.Child)<<32|uint64(a.Parent), uint64(b.Child)<<32|uint64(b.Parent))
}

// removeLoggedEdges removes the base graph's edges from the sorted lateEdges,
// and keeps the pending ones in pendingEdges. It reads each child's parents once.
func (c *lineageChange) removeLoggedEdges(isEdgePending map[lineage.Edge]bool) {
	declared := c.lateEdges
	c.lateEdges = nil
	var parents []lineage.Node
	for index, edge := range declared {
		if index == 0 || edge.Child != declared[index-1].Child {
			parents = slices.AppendSeq(parents[:0], c.base.Parents(edge.Child))
			slices.Sort(parents)
		}
		if _, isLogged := slices.BinarySearch(parents, edge.Parent); !isLogged {
			c.lateEdges = append(c.lateEdges, edge)
		} else if isEdgePending[edge] {
			c.pendingEdges = append(c.pendingEdges, edge)
		}
	}
}

func (c *lineageChange) declareNode(declaration *Declaration) (lineage.Node, error) {
	id, publicKey := declaration.ID, declaration.PublicKey
	node, found := c.findNode(id)
	if !found {
		if err := certificate.ValidateName("id", id); err != nil {
			return 0, err
		}
		node = c.baseCount + c.added.AddNode(id)
	}
	if !declaration.HasPublicKey() {
		return node, nil
	}
	if earlier, isSigner := c.getPublicKey(node); isSigner {
		if earlier != publicKey {
			return 0, fmt.Errorf("publicKey is %s, but %q is already declared with %s; a new key needs a new ID", publicKey, id, earlier)
		}
		return node, nil
	}
	for _, graph := range [...]*lineage.Graph{c.base, &c.added, &c.promoted} {
		if owner, found := graph.FindSigner(publicKey); found {
			return 0, fmt.Errorf("publicKey %s of %q is already declared for %q", publicKey, id, graph.GetID(owner))
		}
	}
	if node < c.baseCount {
		c.promoted.SetPublicKey(c.promoted.AddNode(id), publicKey)
	} else {
		c.added.SetPublicKey(node-c.baseCount, publicKey)
	}
	return node, nil
}

func (c *lineageChange) findNode(id string) (lineage.Node, bool) {
	if node, found := c.added.FindNode(id); found {
		return c.baseCount + node, true
	}
	return c.base.FindNode(id)
}

// resolveReference returns the node for id, the element at index of field.
func (c *lineageChange) resolveReference(field string, index int, id string) (lineage.Node, error) {
	if node, found := c.findNode(id); found {
		return node, nil
	}
	element := fmt.Sprintf("%s[%d]", field, index)
	return 0, cmp.Or(certificate.ValidateName(element, id), fmt.Errorf("%s %q is not declared in the lineage", element, id))
}

func (c *lineageChange) getPublicKey(node lineage.Node) (certificate.PublicKey, bool) {
	if node >= c.baseCount {
		return c.added.GetPublicKey(node - c.baseCount)
	}
	if promotedNode, found := c.promoted.FindNode(c.base.GetID(node)); found {
		return c.promoted.GetPublicKey(promotedNode)
	}
	return c.base.GetPublicKey(node)
}

func (c *lineageChange) getStatus() UpdateStatus {
	isLogged := c.added.NodeCount() == 0 && c.promoted.NodeCount() == 0 && len(c.lateEdges) == 0
	return getFactStatus(isLogged, isLogged && len(c.pendingEdges) == 0)
}

// applyTo adds the change to graph, which is the base graph or a clone of it.
func (c *lineageChange) applyTo(graph *lineage.Graph) {
	graph.Reserve(c.added.NodeCount(), c.added.SignerCount(), len(c.edges))
	for source := range lineage.Node(c.added.NodeCount()) {
		node := graph.AddNode(c.added.GetID(source))
		if publicKey, isSigner := c.added.GetPublicKey(source); isSigner {
			graph.SetPublicKey(node, publicKey)
		}
	}
	for source := range lineage.Node(c.promoted.NodeCount()) {
		node, _ := graph.FindNode(c.promoted.GetID(source))
		publicKey, _ := c.promoted.GetPublicKey(source)
		graph.SetPublicKey(node, publicKey)
	}
	graph.AddEdges(c.lateEdges)
	graph.AddEdges(c.edges)
}
