package console

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// These bound a drawing, so that its labels stay legible and its layout quick, whatever the registry's size.
const (
	signersPerDrawing = 12
	maxDrawnEpochs    = 16
	// maxDrawnParents applies to the focus, and maxDrawnMemberParents to each member of a committee.
	maxDrawnParents       = 6
	maxDrawnMemberParents = 2
	maxDrawnRoots         = 4
)

type vertexKind string

const (
	kindAncestor  vertexKind = "ancestor"
	kindSigner    vertexKind = "signer"
	kindCommittee vertexKind = "committee"
)

type vertex struct {
	// ID is a lineage ID, or a committee and its epoch with a space between them, which no name contains.
	ID      string     `json:"id"`
	Kind    vertexKind `json:"kind"`
	Status  string     `json:"status"`
	IsFocus bool       `json:"isFocus"`
	// EpochName is set for kindCommittee.
	*meshclient.EpochName
}

// edge leads from a parent to a child, or from a member to its epoch. It replaces a path with OmittedCount inner nodes.
type edge struct {
	Source       string `json:"source"`
	Target       string `json:"target"`
	OmittedCount int    `json:"omittedCount"`
}

// drawing is a small part of the lineage graph, with committee epochs.
type drawing struct {
	Vertices []vertex `json:"vertices"`
	Edges    []edge   `json:"edges"`

	index *registryIndex
	nodes []lineage.Node
	paths [][]lineage.Node
}

func (d *drawing) addNode(node lineage.Node) {
	if !slices.Contains(d.nodes, node) {
		row := &d.index.nodes[node]
		d.nodes, d.Vertices = append(d.nodes, node), append(d.Vertices, vertex{ID: row.ID, Kind: row.getKind(), Status: string(row.Status)})
	}
}

func (d *drawing) addEdge(added edge) {
	if !slices.Contains(d.Edges, added) {
		d.Edges = append(d.Edges, added)
	}
}

// addPath draws both ends of path, which starts at the ancestor, and the parent of its last node.
func (d *drawing) addPath(path []lineage.Node) {
	d.paths = append(d.paths, path)
	for index, node := range path {
		if index == 0 || index >= len(path)-2 {
			d.addNode(node)
		}
	}
}

func (d *drawing) addParents(child lineage.Node, limit int) {
	parents := slices.Sorted(d.index.view.Lineage().Parents(child))
	for _, parent := range parents[:min(len(parents), limit)] {
		d.addNode(parent)
	}
}

// addLineageEdges draws every edge between two drawn nodes, and one for each undrawn section of a path.
func (d *drawing) addLineageEdges() {
	for _, path := range d.paths {
		start := 0
		for index, node := range path {
			if slices.Contains(d.nodes, node) {
				if omittedCount := index - start - 1; omittedCount > 0 {
					d.addEdge(edge{d.index.nodes[path[start]].ID, d.index.nodes[node].ID, omittedCount})
				}
				start = index
			}
		}
	}
	for _, child := range d.nodes {
		for parent := range d.index.view.Lineage().Parents(child) {
			if slices.Contains(d.nodes, parent) {
				d.addEdge(edge{Source: d.index.nodes[parent].ID, Target: d.index.nodes[child].ID})
			}
		}
	}
}

// addEpoch draws an epoch with an edge from each of memberIDs, which must be drawn.
func (d *drawing) addEpoch(name meshclient.EpochName, state reports.CommitteeState, memberIDs []string) {
	id := fmt.Sprintf("%s %d", name.Committee, name.Epoch)
	d.Vertices = append(d.Vertices, vertex{ID: id, Kind: kindCommittee, Status: string(state), EpochName: &name})
	for _, member := range memberIDs {
		d.addEdge(edge{Source: member, Target: id})
	}
}

// searchTree is the result of a breadth-first search.
type searchTree struct {
	// nodes is in the order of discovery, and starts with the origin.
	nodes        []lineage.Node
	predecessors map[lineage.Node]lineage.Node
}

func searchBreadthFirst(origin lineage.Node, getNeighbors func(lineage.Node) iter.Seq[lineage.Node]) *searchTree {
	tree := &searchTree{[]lineage.Node{origin}, map[lineage.Node]lineage.Node{origin: origin}}
	for index := 0; index < len(tree.nodes); index++ {
		for neighbor := range getNeighbors(tree.nodes[index]) {
			if _, isFound := tree.predecessors[neighbor]; !isFound {
				tree.predecessors[neighbor], tree.nodes = tree.nodes[index], append(tree.nodes, neighbor)
			}
		}
	}
	return tree
}

// findPath returns a shortest path from node back to the origin, or nil if the search has not reached node.
func (t *searchTree) findPath(node lineage.Node) []lineage.Node {
	if _, isFound := t.predecessors[node]; !isFound {
		return nil
	}
	path := []lineage.Node{node}
	for node != t.nodes[0] {
		node = t.predecessors[node]
		path = append(path, node)
	}
	return path
}

// lineageReport describes a lineage ID. Its Epochs and proofs include those of the descendants.
type lineageReport struct {
	Drawing       *drawing   `json:"drawing"`
	Focus         lineageRow `json:"focus"`
	AncestorCount int        `json:"ancestorCount"`
	// Parents has only the first page.
	Parents page[string] `json:"parents"`
	// Signers has the drawn descendants. The focus is among them if it has a key.
	Signers page[string] `json:"signers"`
	// UndrawnEpochCount counts the epochs of those signers that Drawing lacks.
	UndrawnEpochCount int                       `json:"undrawnEpochCount"`
	Epochs            page[reports.SignerEpoch] `json:"epochs"`
	// EndangeredEpochCount counts the active epochs that a revocation of the focus would disable.
	EndangeredEpochCount int `json:"endangeredEpochCount"`
	ProofCount           int `json:"proofCount"`
}

// describeLineage reports on a lineage ID or a base64 public key.
func (x *registryIndex) describeLineage(name string, signerOffset, epochOffset int) (*lineageReport, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	signer, err := reports.DescribeSigner(x.view, name)
	if err != nil {
		return nil, err
	}
	focus, _ := x.view.Lineage().FindNode(signer.ID)
	result := &drawing{index: x, Edges: []edge{}}
	result.addNode(focus)
	result.Vertices[0].IsFocus = true
	result.addAncestors(focus)
	report := &lineageReport{
		Drawing: result, Focus: x.nodes[focus], AncestorCount: len(signer.Ancestors), Parents: selectPage(signer.Parents, 0, pageSize),
		Signers: result.addDescendants(focus, signerOffset), ProofCount: len(signer.Proofs),
	}
	result.addLineageEdges()

	slices.SortFunc(signer.Epochs, func(a, b reports.SignerEpoch) int {
		return cmp.Or(cmp.Compare(committeeRanks[a.State], committeeRanks[b.State]), cmp.Compare(a.WeightIfRevoked-a.Threshold, b.WeightIfRevoked-b.Threshold),
			cmp.Compare(a.Committee, b.Committee), cmp.Compare(b.Epoch, a.Epoch))
	})
	for _, epoch := range signer.Epochs {
		if epoch.State == reports.CommitteeActive && epoch.WeightIfRevoked < epoch.Threshold {
			report.EndangeredEpochCount++
		}
	}
	report.UndrawnEpochCount, report.Epochs = result.addEpochs(signer.Epochs, report.Signers.Rows), selectPage(signer.Epochs, epochOffset, pageSize)
	return report, nil
}

// addEpochs draws the first of epochs for each of signerIDs, so that no member appears to have none, and then others up to maxDrawnEpochs.
func (d *drawing) addEpochs(epochs []reports.SignerEpoch, signerIDs []string) (undrawnCount int) {
	listDrawnMembers := func(epoch reports.SignerEpoch) []string {
		return slices.DeleteFunc(listMemberIDs(epoch.Members), func(id string) bool { return !slices.Contains(signerIDs, id) })
	}
	var first, others []reports.SignerEpoch
	hasEpoch := map[string]bool{}
	for _, epoch := range epochs {
		memberIDs := listDrawnMembers(epoch)
		if slices.ContainsFunc(memberIDs, func(id string) bool { return !hasEpoch[id] }) {
			first = append(first, epoch)
		} else if len(memberIDs) > 0 {
			others = append(others, epoch)
		}
		for _, id := range memberIDs {
			hasEpoch[id] = true
		}
	}
	all := slices.Concat(first, others)
	for _, epoch := range all[:min(len(all), maxDrawnEpochs)] {
		d.addEpoch(epoch.EpochName, epoch.State, listDrawnMembers(epoch))
	}
	return max(len(all)-maxDrawnEpochs, 0)
}

// addAncestors draws the parents of focus, its nearest ancestors that have no parent, and the revoked one, if any.
func (d *drawing) addAncestors(focus lineage.Node) {
	graph := d.index.view.Lineage()
	tree := searchBreadthFirst(focus, graph.Parents)
	if revoked, isFound := graph.FindNode(d.index.nodes[focus].RevokedID); isFound {
		d.addPath(tree.findPath(revoked))
	}
	roots := slices.DeleteFunc(slices.Clone(tree.nodes), func(node lineage.Node) bool { return d.index.nodes[node].ParentCount > 0 })
	for _, root := range roots[:min(len(roots), maxDrawnRoots)] {
		d.addPath(tree.findPath(root))
	}
	d.addParents(focus, maxDrawnParents)
}

// addDescendants draws one page of the signers that descend from focus. Those that do not count come first, and siblings are adjacent.
func (d *drawing) addDescendants(focus lineage.Node, offset int) page[string] {
	rows, tree := d.index.nodes, searchBreadthFirst(focus, d.index.view.Lineage().Children)
	signers := slices.DeleteFunc(slices.Clone(tree.nodes), func(node lineage.Node) bool { return rows[node].PublicKey == "" })
	getRank := func(node lineage.Node) int {
		if node == focus || rows[node].Status != reports.LineageActive {
			return 0
		}
		return 1
	}
	slices.SortFunc(signers, func(a, b lineage.Node) int {
		return cmp.Or(cmp.Compare(getRank(a), getRank(b)), cmp.Compare(tree.predecessors[a], tree.predecessors[b]), cmp.Compare(a, b))
	})
	selected := selectPage(signers, offset, signersPerDrawing)
	drawn := page[string]{[]string{}, selected.Offset, selected.Limit, selected.Total}
	for _, signer := range selected.Rows {
		path := tree.findPath(signer)
		slices.Reverse(path)
		d.addPath(path)
		drawn.Rows = append(drawn.Rows, rows[signer].ID)
	}
	return drawn
}

func listMemberIDs(members []reports.Member) []string {
	ids := make([]string, len(members))
	for index, member := range members {
		ids[index] = member.ID
	}
	return ids
}

type committeeReport struct {
	Drawing   *drawing          `json:"drawing"`
	Committee reports.Committee `json:"committee"`
}

// describeCommittee draws an epoch, its members, their parents, and each ancestor that makes a member not count.
func (x *registryIndex) describeCommittee(name meshclient.EpochName) (*committeeReport, error) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	committee, err := reports.DescribeEpoch(x.view, name)
	if err != nil {
		return nil, err
	}
	graph, result := x.view.Lineage(), &drawing{index: x}
	var causes []lineage.Node
	members := make([]lineage.Node, len(committee.Members))
	for index, member := range committee.Members {
		members[index], _ = graph.FindNode(member.ID)
		for _, id := range []string{member.SharedAncestor, x.nodes[members[index]].RevokedID} {
			if cause, isFound := graph.FindNode(id); isFound && !slices.Contains(causes, cause) {
				causes = append(causes, cause)
			}
		}
	}
	for index, member := range members {
		result.addNode(member)
		if status := committee.Members[index].Status; x.nodes[member].Status == reports.LineageActive {
			result.Vertices[slices.Index(result.nodes, member)].Status = status
		}
	}
	for _, member := range members {
		tree, isRelated := searchBreadthFirst(member, graph.Parents), false
		for _, cause := range causes {
			if path := tree.findPath(cause); path != nil {
				result.addPath(path)
				isRelated = true
			}
		}
		if !isRelated {
			result.addParents(member, maxDrawnMemberParents)
		}
	}
	result.addLineageEdges()
	result.addEpoch(name, committee.State, listMemberIDs(committee.Members))
	result.Vertices[len(result.Vertices)-1].IsFocus = true
	return &committeeReport{result, committee}, nil
}
