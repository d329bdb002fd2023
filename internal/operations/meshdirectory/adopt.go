package meshdirectory

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

const (
	commandLockFile   = "command.lock"
	lockRetryInterval = 20 * time.Millisecond
)

// LockAdminDirectory excludes the other commands that change the address book, the keys or the
// certificates. It must precede LoadMesh. A missing or read-only directory needs no lock.
func LockAdminDirectory(ctx context.Context, meshDirectory string, timeout time.Duration) (unlock func(), err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lock := fileowner.NewLock(filepath.Join(GetAdminDirectory(meshDirectory), commandLockFile))
	isLocked, err := lock.TryLock()
	if err == nil && !isLocked {
		_, err = lock.TryLockContext(ctx, lockRetryInterval)
	}
	switch {
	case err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, syscall.EROFS):
	case errors.Is(err, fs.ErrPermission) && !atomicfile.IsPresent(lock.Path()):
	case errors.Is(err, context.DeadlineExceeded):
		return nil, fmt.Errorf("timeout after %s: another command holds %s", timeout, lock.Path())
	default:
		return nil, err
	}
	return func() { _ = lock.Close() }, nil
}

// AdoptAddressBook replaces the admin directory's book with signed, a newer one from the mesh, unless review fails.
// The caller holds the lock of LockAdminDirectory.
func (m *Mesh) AdoptAddressBook(signed authority.Signed, review func(*topology.AddressBook) error) error {
	book, err := topology.OpenAddressBook(m.Genesis.Anchor, m.Authority.Chain, signed)
	if err != nil {
		return err
	}
	if generation := len(authority.GetChain(signed)); generation != len(m.Authority.Chain) {
		return fmt.Errorf("the admin directory is out of date: it has authority generation %d, and the mesh has %d; %s", len(m.Authority.Chain), generation, StaleAdminAdvice)
	}
	if err := review(book); err != nil {
		return err
	}
	if m.IsReadOnly {
		m.AddressBook = *book
		return nil
	}
	if err := atomicfile.WriteDurably(filepath.Join(GetAdminDirectory(m.Directory), config.AddressBookFile), signed); err != nil {
		return err
	}
	m.AddressBook = *book
	return m.UpdateClientDirectory()
}

// SaveMergedAddressBook adopts the nodes of merged with a version above merged.Version.
func (m *Mesh) SaveMergedAddressBook(merged *topology.AddressBook, review func(*topology.AddressBook) error) error {
	next := merged.Clone()
	next.Version++
	return m.AdoptAddressBook(m.Authority.Sign(next), review)
}
