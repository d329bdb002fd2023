package meshdirectory

import (
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const (
	// nextAuthorityKeyFile holds a new key from before an address book names it, until it replaces the old one.
	nextAuthorityKeyFile = "authority-key.next.pem"
)

// loadAuthorityKey reads the private key that the address book's chain names.
func (m *Mesh) loadAuthorityKey() error {
	directory, expected := GetAdminDirectory(m.Directory), m.Genesis.Anchor.GetAuthorityKey(m.Authority.Chain)
	var err error
	for _, name := range []string{nextAuthorityKeyFile, authorityKeyFile} {
		var key ed25519.PrivateKey
		key, err = credentials.ReadPrivateKey[ed25519.PrivateKey](filepath.Join(directory, name))
		if err == nil && authority.GetPublicKey(key) == expected {
			m.Authority.PrivateKey = key
			return nil
		}
	}
	switch {
	case err != nil:
	case len(m.Authority.Chain) == 0:
		err = fmt.Errorf("%s does not match the authorityPublicKey in %s, so one of them is from another mesh, or %s is older than the key",
			filepath.Join(directory, authorityKeyFile), config.SettingsFile, config.AddressBookFile)
	default:
		err = fmt.Errorf("%s is not the key of authority generation %d, which %s names", filepath.Join(directory, authorityKeyFile), len(m.Authority.Chain), config.AddressBookFile)
	}
	return fmt.Errorf("%w; restore it from a backup of this admin directory, or run `qcmesh authority rotate` if the mesh has a recovery key", err)
}

// GetInitialRecoveryKeyPath returns where Init writes the recovery key. It is outside the
// admin directory, so that the holder of a copy of that directory cannot enroll another.
func GetInitialRecoveryKeyPath(meshDirectory string) string {
	return filepath.Join(meshDirectory, "recovery-key.pem")
}

// loadEnrollingKey returns the key that may sign the first link, whose recovery key is next.
func (m *Mesh) loadEnrollingKey(next ed25519.PrivateKey) (ed25519.PrivateKey, error) {
	switch anchor := m.Genesis.Anchor; {
	case !anchor.HasRecoveryKey():
		return m.Authority.PrivateKey, nil
	case authority.GetPublicKey(next) == anchor.RecoveryKey:
		return next, nil
	}
	key, err := credentials.ReadPrivateKey[ed25519.PrivateKey](GetInitialRecoveryKeyPath(m.Directory))
	if err != nil {
		return nil, fmt.Errorf("the enrollment needs the recovery key %s that `qcmesh init` wrote; if you have moved it, pass that file: %w", m.Genesis.Anchor.RecoveryKey, err)
	}
	return key, nil
}

// RemoveInitialRecoveryKey follows the enrollment of a key outside the mesh directory, which is a copy of that key or supersedes it.
func (m *Mesh) RemoveInitialRecoveryKey() error {
	path := GetInitialRecoveryKeyPath(m.Directory)
	key, _ := credentials.ReadPrivateKey[ed25519.PrivateKey](path) // An unreadable file stays.
	if key == nil || authority.GetPublicKey(key) != m.Genesis.Anchor.RecoveryKey {
		return nil
	}
	return errors.Join(os.Remove(path), atomicfile.SyncDirectory(m.Directory))
}

// LoadOrCreateRecoveryKey reads the key at path, and first creates it if it is absent.
func (m *Mesh) LoadOrCreateRecoveryKey(path string) (ed25519.PrivateKey, error) {
	if m.Contains(path) {
		return nil, fmt.Errorf("%s is in the mesh directory, where it would be lost or stolen with the authority key; choose a path on an offline medium", path)
	}
	return loadOrCreateKey(path)
}

// Contains reports whether the file at path, or its target, is in the mesh directory.
func (m *Mesh) Contains(path string) bool {
	resolve := func(path string) string {
		path, _ = filepath.Abs(path)
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		return path + string(filepath.Separator)
	}
	return strings.HasPrefix(resolve(filepath.Dir(path)), resolve(m.Directory)) || strings.HasPrefix(resolve(path), resolve(m.Directory))
}

func loadOrCreateKey(path string) (ed25519.PrivateKey, error) {
	key, err := credentials.ReadPrivateKey[ed25519.PrivateKey](path)
	if err == nil {
		// Another program, or an interrupted command, may have left the key only in the page cache.
		return key, syncKeyFile(path)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	_, key, err = ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if err := ca.WritePrivateKey(path, key); err != nil {
		return nil, err
	}
	return key, atomicfile.SyncDirectory(filepath.Dir(path))
}

// syncKeyFile makes the file at path and its name durable. A pipe or a read-only medium has nothing to sync.
func syncKeyFile(path string) error {
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() {
		return err
	}
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	for _, name := range []string{target, filepath.Dir(target)} {
		if err := syncPath(name); err != nil && !errors.Is(err, syscall.EINVAL) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

// syncPath syncs a file or a directory. Tests replace it.
var syncPath = atomicfile.SyncDirectory

// Rotation is what RotateAuthority writes besides the authority key.
type Rotation struct {
	Book topology.AddressBook
	// DiscardedGroups are recorded until the caller has retired them.
	DiscardedGroups []topology.GroupID
	// Reinstated get a new key of their minimum generation in Nodes, and keep their disks.
	Reinstated []topology.NodeID
	// Redated get a minimum generation from the clock, because no node has received their removal.
	Redated []topology.NodeID
	// DroppedGeneration is the highest key generation of the nodes that the mesh had and Nodes lacks.
	DroppedGeneration topology.KeyGeneration
}

// RotateAuthority replaces the authority key with a new one that recoveryKey authorizes, and
// writes an address book that names it. It does not need the old key.
func (m *Mesh) RotateAuthority(recoveryKey, nextRecoveryKey ed25519.PrivateKey, rotation Rotation) error {
	directory := GetAdminDirectory(m.Directory)
	nextPath := m.getPendingFiles().getNextKeyPath()
	return atomicfile.WithDirectoryLock(directory, func() error {
		// A concurrent rotation may have written an address book since m was loaded.
		current, err := LoadMeshWithoutKeys(m.Directory)
		if err != nil {
			return err
		}
		// After a crash before the rename, the address book already names the next key. Any
		// other one is from a failed command, and may have been stolen with the directory since.
		finishPrevious := func() error { return os.Remove(nextPath) }
		if current.isAuthorityKeyFile(nextPath) {
			finishPrevious = m.getPendingFiles().adoptNextKey
		}
		if err := finishPrevious(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		key, err := loadOrCreateKey(nextPath)
		if err != nil {
			return err
		}
		chain, err := m.Genesis.Anchor.Extend(m.Authority.Chain, recoveryKey, authority.GetPublicKey(key), authority.GetPublicKey(nextRecoveryKey))
		if err != nil {
			return err
		}
		if err := errors.Join(m.getPendingFiles().recordDiscardedGroups(rotation.DiscardedGroups), m.getPendingFiles().recordUnlistedGeneration(max(rotation.DroppedGeneration, 1))); err != nil {
			return err
		}
		if err := m.beginGeneration(authority.Signer{Mesh: m.Authority.Mesh, PrivateKey: key, Chain: chain}, rotation); err != nil {
			return err
		}
		return m.getPendingFiles().adoptNextKey()
	})
}

// EnrollRecoveryKey begins the chain with recoveryKey and a new authority key, which no earlier copy
// of the admin directory has. logged is the registry log's chain, and logChain gives the log that of a signer.
func (m *Mesh) EnrollRecoveryKey(recoveryKey ed25519.PrivateKey, logged authority.Chain, logChain func(authority.Signer) error) error {
	if len(logged) == 0 {
		enrollingKey, err := m.loadEnrollingKey(recoveryKey)
		if err != nil {
			return err
		}
		// The log may yet receive the link of an interrupted command, so that link is sent again.
		wasInterrupted := atomicfile.IsPresent(m.getPendingFiles().getNextKeyPath())
		key, err := loadOrCreateKey(m.getPendingFiles().getNextKeyPath())
		if err != nil {
			return err
		}
		logged, err = m.Genesis.Anchor.Extend(nil, enrollingKey, authority.GetPublicKey(key), authority.GetPublicKey(recoveryKey))
		if err != nil {
			return err
		}
		signer := authority.Signer{Mesh: m.Authority.Mesh, PrivateKey: key, Chain: logged}
		if err := logChain(signer); err != nil {
			return err
		}
		if !wasInterrupted {
			if err := m.beginGeneration(signer, Rotation{Book: m.AddressBook}); err != nil {
				return err
			}
			return m.getPendingFiles().adoptNextKey()
		}
	}
	// The key of the interrupted command may have been copied or lost since.
	m.Authority.Chain = logged
	return m.RotateAuthority(recoveryKey, recoveryKey, Rotation{Book: m.AddressBook})
}

func (m *Mesh) isAuthorityKeyFile(path string) bool {
	key, err := credentials.ReadPrivateKey[ed25519.PrivateKey](path)
	return err == nil && authority.GetPublicKey(key) == m.Genesis.Anchor.GetAuthorityKey(m.Authority.Chain)
}

// beginGeneration writes the first address book of signer's generation, and makes signer the authority.
func (m *Mesh) beginGeneration(signer authority.Signer, rotation Rotation) error {
	return m.changeAddressBookAs(signer, func(c *bookChange) error {
		rotation.Book.Version, rotation.Book.IsFirstFormat = c.book.Version, false
		*c.book, m.Reports.IsAddressBookCurrent = rotation.Book, true
		for _, id := range rotation.Redated {
			c.book.Find(id).Keys.MinGeneration = c.chooseKeyGeneration(id)
		}
		for _, id := range rotation.Reinstated {
			if err := c.reissueKey(id); err != nil {
				return err
			}
		}
		return nil
	})
}

// DeriveSecret returns a secret for purpose that is the same in every copy of the
// admin directory. It reveals nothing about the authority's key.
func (m *Mesh) DeriveSecret(purpose string) []byte {
	mac := hmac.New(sha256.New, m.Authority.PrivateKey.Seed())
	mac.Write([]byte("qcmesh/derived-secret/v1\n" + purpose))
	return mac.Sum(nil)
}

// HasCurrentSignature is required of an update that no log vouches for. One of an earlier
// generation may be from a stolen key, and a restore would sign it with the current one.
func (m *Mesh) HasCurrentSignature(signed authority.Signed) bool {
	return authority.GetChain(signed).CheckExtends(m.Authority.Chain) == nil
}
