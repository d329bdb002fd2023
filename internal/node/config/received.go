package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// receivedAddressBookFile holds the book from which a node learned the newest authority
// generation. It is outside data/, so an old or empty disk restores no trust in an old key.
const receivedAddressBookFile = "received-address-book.bin"

// latestAddressBookFile holds the newest book, so an old or empty disk forgets no group and no revocation.
const latestAddressBookFile = "latest-address-book.bin"

// unadoptedAddressBookFile is receivedAddressBookFile for a book whose addresses the node has rejected.
const unadoptedAddressBookFile = "unadopted-address-book.bin"

// IsAddressBookFile reports whether a node saves an address book under name, in its own directory or in its anchor directory.
func IsAddressBookFile(name string) bool {
	return name == receivedAddressBookFile || name == latestAddressBookFile || name == unadoptedAddressBookFile
}

// ReceivedUpdatesDirectory is the name of a subdirectory of the anchor directory.
const ReceivedUpdatesDirectory = "received-updates"

// listEarlierDirectories returns where an earlier release kept the files that a rollback of data/ must
// not affect: the node's directory and, for the case that this was read-only, one beside its anchor.bin.
func (c *Node) listEarlierDirectories() []string {
	return []string{c.getNodeDirectory(), c.GetAnchorPath() + ".received"}
}

// GetReceivedUpdatesDirectory returns where the node keeps registry updates and proofs for a restore. It may not exist yet.
func (c *Node) GetReceivedUpdatesDirectory() string {
	return filepath.Join(c.GetAnchorDirectory(), ReceivedUpdatesDirectory)
}

// ListEarlierReceivedUpdatesDirectories returns where an earlier release may have kept those.
func (c *Node) ListEarlierReceivedUpdatesDirectories() []string {
	directories := c.listEarlierDirectories()
	for index, parent := range directories {
		directories[index] = filepath.Join(parent, ReceivedUpdatesDirectory)
	}
	return directories
}

// saveAddressBookFile durably writes a file in the node's directory or, if that is read-only, in its anchor directory.
func (c *Node) saveAddressBookFile(name string, signed authority.Signed) error {
	directory := c.getNodeDirectory()
	if unix.Faccessat(unix.AT_FDCWD, directory, unix.W_OK, unix.AT_EACCESS) != nil {
		directory = c.GetAnchorDirectory()
	}
	return atomicfile.WriteDurably(filepath.Join(directory, name), signed)
}

// SaveReceivedAddressBook keeps signed, an opened book, for the node's later starts.
func (c *Node) SaveReceivedAddressBook(signed authority.Signed) error {
	return c.saveAddressBookFile(receivedAddressBookFile, signed)
}

// SaveLatestAddressBook is SaveReceivedAddressBook for any newer book. The two may run concurrently.
func (c *Node) SaveLatestAddressBook(signed authority.Signed) error {
	return c.saveAddressBookFile(latestAddressBookFile, signed)
}

// SaveUnadoptedAddressBook is SaveReceivedAddressBook for a book of which the node takes only the authority key and the revocations.
func (c *Node) SaveUnadoptedAddressBook(signed authority.Signed) error {
	return c.saveAddressBookFile(unadoptedAddressBookFile, signed)
}

// loadReceivedAddressBook prefers a saved book if it is newer than the configured one.
func (c *Node) loadReceivedAddressBook() error {
	for _, directory := range append(c.listEarlierDirectories(), c.GetAnchorDirectory()) {
		for _, name := range []string{receivedAddressBookFile, latestAddressBookFile} {
			signed, book, err := c.readReceivedAddressBook(filepath.Join(directory, name))
			if err != nil {
				return err
			}
			if book != nil && book.Version > c.AddressBook.Version && book.Has(c.ID) && !book.Shrinks(&c.AddressBook) {
				c.AddressBook, c.SignedAddressBook = *book, signed
			}
		}
		signed, book, err := c.readReceivedAddressBook(filepath.Join(directory, unadoptedAddressBookFile))
		if err != nil {
			return err
		}
		if book != nil && len(authority.GetChain(signed)) > len(authority.GetChain(c.UnadoptedAddressBook)) {
			c.UnadoptedAddressBook = signed
		}
	}
	return nil
}

// readReceivedAddressBook returns no book if path is absent, or if its chain does not extend that of c.SignedAddressBook.
func (c *Node) readReceivedAddressBook(path string) (authority.Signed, *topology.AddressBook, error) {
	signed, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil
	}
	if err != nil {
		return nil, nil, err
	}
	book, err := topology.OpenAddressBook(c.Genesis.Anchor, authority.GetChain(c.SignedAddressBook), signed)
	switch {
	case errors.Is(err, authority.ErrSuperseded), errors.Is(err, authority.ErrConflict):
		return nil, nil, nil
	case err != nil:
		return nil, nil, fmt.Errorf("%s is damaged or from another mesh; delete it, and use the newest %s: %w", path, AddressBookFile, err)
	}
	return signed, book, nil
}
