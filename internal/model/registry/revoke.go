package registry

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/reuse"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// LineageRevocation says why a lineage node never counts again. The zero value means that it is not revoked.
type LineageRevocation struct {
	// LogSize is the log size just after the entry that revoked the node, or gave it a revoked ancestor.
	LogSize uint64
	// Cause is the node itself, or an ancestor, that an Update.RevokedSigners has named.
	Cause lineage.Node
	// Stored reports a complete barrier that covers that entry and the node's epochs.
	Stored bool
}

// IsLogged reports whether the node is revoked.
func (r LineageRevocation) IsLogged() bool { return r.LogSize != 0 }

// Code implements codec.Value.
func (r *LineageRevocation) Code(c *codec.Coder) {
	if codec.Uint(c, &r.LogSize); r.IsLogged() {
		codec.Uint(c, &r.Cause)
		c.Bool(&r.Stored)
	}
}

// revocationTable is indexed by lineage.Node, and ends with the last revoked one. Every descendant of a revoked node is revoked.
type revocationTable []LineageRevocation

func (t revocationTable) getRevocation(node lineage.Node) LineageRevocation {
	if int(node) >= len(t) {
		return LineageRevocation{}
	}
	return t[node]
}

// addChange revokes, as of logSize, the IDs that c names and the nodes below them or below a new edge to a revoked
// parent. It returns all of those, including any that was revoked before. graph must have the lineage of c.
func (t *revocationTable) addChange(c *change, graph *lineage.Graph, logSize uint64) []lineage.Node {
	revokeNode := func(node, cause lineage.Node) {
		if *t = reuse.ExtendWithZeros(*t, int(node)+1); !(*t)[node].IsLogged() {
			(*t)[node] = LineageRevocation{LogSize: logSize, Cause: cause}
		}
	}
	var roots []lineage.Node
	for _, id := range c.facts.RevokedSigners {
		// A pending revocation has its barrier already.
		if node, _ := graph.FindNode(id); !t.getRevocation(node).IsLogged() {
			revokeNode(node, node)
			roots = append(roots, node)
		}
	}
	if len(*t) == 0 {
		return nil
	}
	for _, edge := range slices.Concat(c.lineage.lateEdges, c.lineage.edges) {
		if inherited := t.getRevocation(edge.Parent); inherited.IsLogged() {
			revokeNode(edge.Child, inherited.Cause)
			roots = append(roots, edge.Child)
		}
	}
	descendants := graph.ListDescendants(roots)
	for _, node := range descendants { // Each but a root follows one of its parents.
		for child := range graph.Children(node) {
			revokeNode(child, (*t)[node].Cause)
		}
	}
	return descendants
}

func (c *change) addRevokedSigner(id *string) error {
	node, found := c.lineage.findNode(*id)
	if !found {
		return cmp.Or(certificate.ValidateName("signer", *id), fmt.Errorf("signer %q is not declared in the lineage", *id))
	}
	revocation := c.state.Signers.GetLineageRevocation(node)
	addFact(c, &c.facts.RevokedSigners, *id, getFactStatus(revocation.IsLogged(), revocation.Stored))
	return nil
}

// applyRevokedSigners must follow the lineage of c, which may declare the IDs or extend their descendants.
func (s *State) applyRevokedSigners(barrier *pendingBarrier, c *change) {
	affected := s.Signers.revokedLineage.addChange(c, &s.Signers.graph, s.Size())
	selection := s.Epochs.selectSigners(affected)
	s.addAffectedSigners(barrier, &selection)
	barrier.revokedLineage = slices.DeleteFunc(affected, func(node lineage.Node) bool { return s.Signers.revokedLineage[node].Stored })
}

// storeRevokedLineage looks the committees up again, because a signer may have joined one while the barrier was pending.
func (s *State) storeRevokedLineage(nodes []lineage.Node) {
	for _, node := range nodes {
		s.Signers.revokedLineage[node].Stored = true
	}
	for _, committee := range s.Epochs.selectSigners(nodes).committees {
		s.views.markStale(committee)
	}
}

// GetLineageRevocation returns the zero value unless the log revokes node or one of its ancestors.
func (t *SignerTable) GetLineageRevocation(node lineage.Node) LineageRevocation {
	return t.revokedLineage.getRevocation(node)
}

// GetLineageRevocations iterates, in ascending order from first, over the revoked signers and the other nodes that an update has named.
func (t *SignerTable) GetLineageRevocations(first lineage.Node) iter.Seq2[lineage.Node, LineageRevocation] {
	return func(yield func(lineage.Node, LineageRevocation) bool) {
		for node := first; int(node) < len(t.revokedLineage); node++ {
			revocation := t.revokedLineage[node]
			if _, isSigner := t.graph.GetPublicKey(node); revocation.IsLogged() && (isSigner || revocation.Cause == node) && !yield(node, revocation) {
				return
			}
		}
	}
}

// SelectRevokedAt returns the members of epoch that the first logSize entries revoke.
func (t *SignerTable) SelectRevokedAt(epoch *Epoch, logSize uint64) bitset.Set {
	return t.selectRevokedMembers(epoch, func(revocation LineageRevocation) bool { return revocation.LogSize <= logSize })
}

func (t *SignerTable) selectRevokedMembers(epoch *Epoch, matches func(LineageRevocation) bool) (members bitset.Set) {
	if len(t.revokedLineage) == 0 {
		return 0
	}
	d := epoch.definition.unpack()
	for index, node := range d.getMembers() {
		if revocation := t.GetLineageRevocation(node); revocation.IsLogged() && matches(revocation) {
			members |= bitset.Only(index)
		}
	}
	return members
}
