package membership

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// A stolen authority key signs the same address books as the operator's other copy of the admin directory. So a node's
// key, address or retirement enters the admin directory's book from another book only if Options.AdoptedNodes names the node.

// reviewAdoption precedes the replacement of the admin directory's address book with book.
func (a *Manager) reviewAdoption(book *topology.AddressBook) error {
	foreign := a.Mesh.AddressBook.ListForeignNodes(book)
	if len(foreign) == 0 {
		return nil
	}
	unnamed := OmitNodes(foreign, a.AdoptedNodes)
	if len(unnamed) == 0 {
		a.ReportProgress("Adopting from another copy of the admin directory:%s", FormatBookEntries(book, foreign))
		return nil
	}
	err := fmt.Errorf("the mesh's address book has changes that this admin directory did not make:%s\n"+
		"if you made all of them with another copy, pass --adopt %s; otherwise the authority key is stolen: first run `qcmesh authority rotate --discard-address-book`",
		FormatBookEntries(book, unnamed), FormatNodeList(foreign))
	if a.Mesh.IsReadOnly {
		a.ReportProgress("warning: without --dry-run the command fails, because %v", err)
		return nil
	}
	return err
}

// OmitNodes returns a copy of nodes without those in omitted.
func OmitNodes(nodes, omitted []topology.NodeID) []topology.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeID) bool { return slices.Contains(omitted, node) })
}

// FormatNodeList returns nodes as the value of a flag.
func FormatNodeList(nodes []topology.NodeID) string {
	names := make([]string, len(nodes))
	for index, node := range nodes {
		names[index] = node.String()
	}
	return strings.Join(names, ",")
}

// FormatBookEntries returns one line for each of nodes. A thief may have chosen the addresses, so they are quoted.
func FormatBookEntries(book *topology.AddressBook, nodes []topology.NodeID) string {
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

// ImportAddressBook adopts signed if it is newer than the admin directory's book, under the rules for a book from the mesh.
// It contacts no node, and returns the version that the directory has afterwards. The caller holds the directory's lock.
func (a *Manager) ImportAddressBook(signed authority.Signed) (version uint64, err error) {
	book, err := topology.OpenAddressBook(a.Mesh.Genesis.Anchor, nil, signed)
	if err != nil {
		return 0, err
	}
	older, newer := book, &a.Mesh.AddressBook
	isNewer := book.Version > newer.Version
	if isNewer {
		older, newer = newer, older
	}
	// A rotation may have discarded a book of an earlier generation.
	if err := newer.CheckIncludes(older); err != nil && topology.IsSameGeneration(older.Version, newer.Version) {
		return 0, fmt.Errorf("version %d is no successor of version %d: it %w; use the newest copy of the admin directory", newer.Version, older.Version, err)
	}
	if isNewer {
		err = a.Mesh.AdoptAddressBook(signed, a.reviewAdoption)
	}
	return a.Mesh.AddressBook.Version, err
}
