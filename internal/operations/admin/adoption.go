package admin

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// A stolen authority key signs the same address books as the operator's other copy of the admin directory. So a node's
// key, address or retirement enters the admin directory's book from another book only if Options.AdoptedNodes names the node.

// reviewAdoption precedes the replacement of the admin directory's address book with book.
func (a *Admin) reviewAdoption(book *topology.AddressBook) error {
	foreign := a.mesh.AddressBook.ListForeignNodes(book)
	if len(foreign) == 0 {
		return nil
	}
	unnamed := omitNodes(foreign, a.AdoptedNodes)
	if len(unnamed) == 0 {
		a.ReportProgress("Adopting from another copy of the admin directory:%s", formatBookEntries(book, foreign))
		return nil
	}
	err := fmt.Errorf("the mesh's address book has changes that this admin directory did not make:%s\n"+
		"if you made all of them with another copy, pass --adopt %s; otherwise the authority key is stolen: first run `qcmesh authority rotate --discard-address-book`",
		formatBookEntries(book, unnamed), formatNodeList(foreign))
	if a.mesh.IsReadOnly {
		a.ReportProgress("warning: without --dry-run the command fails, because %v", err)
		return nil
	}
	return err
}

// reviewForeignKeys fails unless the operator has adopted or reinstated each node for which plan has a valid key
// from another copy of the admin directory. It gives the adopted ones their addresses in discarded.
func (a *Admin) reviewForeignKeys(plan *rotationPlan, discarded *topology.AddressBook, reinstated []topology.NodeID) error {
	foreign := slices.Concat(a.mesh.AddressBook.ListForeignNodes(&plan.book), a.listOwnersOfGroups(plan.keptGroups))
	plan.foreignNodes = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(foreign))), func(node topology.NodeID) bool {
		address := plan.book.Find(node)
		return address.IsRetired() || address.Keys.AwaitsReplacement || slices.Contains(plan.unusedGroups, a.getGroup(node))
	})
	adopted := plan.book.Clone()
	for _, node := range plan.foreignNodes {
		if discarded.Has(node) && discarded.GetKeys(node).MinGeneration == plan.book.GetKeys(node).MinGeneration {
			address, planned := *discarded.Find(node), plan.book.Find(node)
			address.Keys, address.MinProgress = planned.Keys, planned.MinProgress
			*adopted.Find(node) = address
		}
		if slices.Contains(a.AdoptedNodes, node) {
			*plan.book.Find(node) = *adopted.Find(node)
			a.ReportProgress("Adopting from another copy of the admin directory:%s", formatBookEntries(adopted, []topology.NodeID{node}))
		}
	}
	if unnamed := omitNodes(plan.foreignNodes, slices.Concat(a.AdoptedNodes, reinstated)); len(unnamed) > 0 {
		return fmt.Errorf("the rotation would keep keys that this admin directory did not issue:%s\n"+
			"name each of %s in --adopt if you issued its key with another copy, or else in --reinstate, which revokes that key and issues a new one",
			formatBookEntries(adopted, unnamed), formatNodeList(unnamed))
	}
	return nil
}

// omitNodes returns a copy of nodes without those in omitted.
func omitNodes(nodes, omitted []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return slices.Contains(omitted, node) })
}

// formatNodeList returns nodes as the value of a flag.
func formatNodeList(nodes []topology.NodeID) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.String()
	}
	return strings.Join(names, ",")
}

// formatBookEntries returns one line for each of nodes. A thief may have chosen the addresses, so they are quoted.
func formatBookEntries(book *topology.AddressBook, nodes []topology.NodeID) string {
	var text strings.Builder
	for _, node := range nodes {
		address := book.Find(node)
		key := fmt.Sprintf("key %x", address.Keys.Hash[:])
		switch {
		case address.IsRetired():
			fmt.Fprintf(&text, "\n  %s: retired", node)
			continue
		case address.Keys.AwaitsReplacement:
			key = "no valid key"
		case address.Keys.LacksHash():
			key = fmt.Sprintf("any key from generation %d", address.Keys.MinGeneration)
		}
		if address.Keys.MinGeneration > 0 && !address.Keys.MayStillRun {
			key += ", every earlier machine confirmed stopped"
		}
		fmt.Fprintf(&text, "\n  %s: API %q, peer %q, %s", node, address.API, address.Peer, key)
	}
	return text.String()
}
