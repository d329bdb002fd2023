package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// receivedAddressBookFile holds the book from which a node learned the newest authority
// generation. It is outside data/, so an old or empty disk restores no trust in an old key.
const receivedAddressBookFile = "received-address-book.bin"

// SaveReceivedAddressBook keeps signed, an opened book, for the node's later starts.
func (c *Node) SaveReceivedAddressBook(signed authority.Signed) error {
	return atomicfile.WriteDurably(c.getReceivedAddressBookPath(), signed)
}

func (c *Node) getReceivedAddressBookPath() string {
	return filepath.Join(filepath.Dir(c.DataDirectory), receivedAddressBookFile)
}

// loadReceivedAddressBook prefers the saved book if it has a later generation than the configured one.
func (c *Node) loadReceivedAddressBook() error {
	signed, err := os.ReadFile(c.getReceivedAddressBookPath())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	configured := authority.GetChain(c.SignedAddressBook)
	book, err := topology.OpenAddressBook(c.Genesis.Anchor, configured, signed)
	switch {
	case errors.Is(err, authority.ErrSuperseded), errors.Is(err, authority.ErrConflict):
	case err != nil:
		return fmt.Errorf("%s is damaged or from another mesh; delete it, and use the newest %s: %w", c.getReceivedAddressBookPath(), AddressBookFile, err)
	case len(authority.GetChain(signed)) > len(configured):
		c.AddressBook, c.SignedAddressBook = *book, signed
	}
	return nil
}
