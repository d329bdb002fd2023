package meshdirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// bookChange is the next version of an address book, while a command holds its lock and has not signed it.
type bookChange struct {
	mesh    *Mesh
	book    *topology.AddressBook
	pending pendingFiles
	// interruptedVersionCount is the number of versions that book skips, because interrupted commands have reserved them.
	interruptedVersionCount uint64
	// skipsNodeDirectories leaves the nodes' copies of book to UpdateNodeDirectories.
	skipsNodeDirectories bool
}

// changeAddressBook runs change on the next version of the address book, and
// writes the result to every local directory. A file lock stops two commands
// from signing different books with one version.
func (m *Mesh) changeAddressBook(change func(*bookChange) error) error {
	return m.changeAddressBookAs(m.Authority, change)
}

// changeAddressBookAs is changeAddressBook that first makes signer the authority.
func (m *Mesh) changeAddressBookAs(signer authority.Signer, change func(*bookChange) error) error {
	adminDirectory := GetAdminDirectory(m.Directory)
	lock := fileowner.NewLock(filepath.Join(adminDirectory, config.AddressBookFile+".lock"))
	if err := lock.Lock(); err != nil {
		return err
	}
	defer lock.Close()
	var previous topology.AddressBook
	signed, err := config.ReadAddressBook(adminDirectory, m.Genesis.Anchor, &previous)
	if err != nil {
		return err
	}
	if err := signer.Chain.CheckExtends(authority.GetChain(signed)); err != nil {
		return fmt.Errorf("another command has changed the authority; run this one again: %w", err)
	}
	usedVersion, err := m.findUsedVersion(&previous)
	if err != nil {
		return err
	}
	m.Authority, m.AddressBook = signer, *previous.Clone()
	m.AddressBook.Version, m.AddressBook.IsFirstFormat = max(usedVersion+1, topology.GetFirstVersion(len(signer.Chain))), false
	next := &bookChange{mesh: m, book: &m.AddressBook, pending: m.getPendingFiles(), interruptedVersionCount: usedVersion - previous.Version}
	if err := change(next); err != nil {
		m.AddressBook = previous
		return err
	}
	next.dateRetiredGroups(nil) // An earlier release dated none.
	if err := atomicfile.SyncDirectory(config.GetNodesDirectory(m.Directory)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := m.writeAddressBook(adminDirectory); err != nil {
		return err
	}
	if err := os.Remove(m.getPendingFiles().getVersionPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := m.UpdateClientDirectory(); err != nil {
		return err
	}
	if next.skipsNodeDirectories {
		m.HasOutdatedNodeDirectories = true
		return nil
	}
	return m.UpdateNodeDirectories()
}

// UpdateNodeDirectories writes the address book to each local node directory, from which a start of the node publishes it.
func (m *Mesh) UpdateNodeDirectories() error {
	m.HasOutdatedNodeDirectories = false
	hasRevocations := atomicfile.IsPresent(filepath.Join(GetAdminDirectory(m.Directory), credentials.RevokedNodesFile))
	return parallel.RunEach(m.ListNodes(), func(id topology.NodeID) (err error) {
		directory := config.GetNodeDirectory(m.Directory, id)
		if !atomicfile.IsPresent(directory) {
			return nil
		}
		if hasRevocations {
			err = ca.AddRevocationNotice(directory)
		}
		return errors.Join(err, m.writeAddressBook(directory))
	})
}

// reserveVersion precedes the writing of a node's directory. A key's generation rises with the book's
// version, so the run after an interrupted one takes a higher version to revoke that one's keys.
func (c *bookChange) reserveVersion() error {
	if err := c.mesh.CA.CheckIssuable(); err != nil {
		return err
	}
	return atomicfile.WriteDurably(c.pending.getVersionPath(), strconv.AppendUint(nil, c.book.Version, 10))
}

// revokeKeys revokes the keys of node id below generation.
func (c *bookChange) revokeKeys(id topology.NodeID, generation topology.KeyGeneration) *topology.KeyState {
	keys := &c.book.Find(id).Keys
	*keys = topology.KeyState{MinGeneration: generation, MayStillRun: true}
	return keys
}

// chooseKeyGeneration exceeds the known keys of the nodes ids, which after a read of the registry group include every
// committed one, and those of interrupted commands. The clock only orders the uncommitted keys of other copies of the admin directory.
func (c *bookChange) chooseKeyGeneration(ids ...topology.NodeID) topology.KeyGeneration {
	var highest topology.KeyGeneration
	for _, id := range ids {
		known := max(c.book.GetKeys(id).MinGeneration, c.mesh.Reports.ReportedGenerations[id]) + topology.KeyGeneration(c.interruptedVersionCount)
		highest = max(highest, known, readGeneration(c.pending.getGenerationPath(id)))
	}
	return c.chooseGenerationAbove(highest)
}

func (c *bookChange) chooseGenerationAbove(known topology.KeyGeneration) topology.KeyGeneration {
	return max(known+1, topology.KeyGeneration(c.book.Version), c.mesh.Reports.waitForNextClockGeneration())
}

// revokeUnlistedKeys gives the nodes ids, which are being added, a generation above every key that their IDs have had before.
func (c *bookChange) revokeUnlistedKeys(ids []topology.NodeID) error {
	generation := c.chooseGenerationAbove(readGeneration(c.pending.getUnlistedGenerationPath()))
	for _, id := range ids {
		c.revokeKeys(id, generation).MayStillRun = false
	}
	return c.pending.recordUnlistedGeneration(generation)
}

// mayHaveUnlistedKeys reports whether a rotation or an interrupted command may have dropped nodes whose IDs new ones get.
func (c *bookChange) mayHaveUnlistedKeys() bool {
	return len(c.mesh.Authority.Chain) > 1 || atomicfile.IsPresent(c.pending.getUnlistedGenerationPath())
}

// reissueKey replaces the key and the certificate in the directory of node id, which it creates if needed, and renames the previous ones.
func (c *bookChange) reissueKey(id topology.NodeID) error {
	if err := c.mesh.CA.CheckIssuable(); err != nil {
		return err
	}
	directory := config.GetNodeDirectory(c.mesh.Directory, id)
	for _, name := range []string{credentials.KeyFile, credentials.CertificateFile} {
		if err := moveAside(filepath.Join(directory, name), fmt.Sprint(replacedSuffix, c.book.Version)); err != nil {
			return err
		}
	}
	if err := c.mesh.issueNodeKey(id); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(directory)
}
