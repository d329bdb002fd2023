package meshdirectory

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// IssueClient writes a client directory for a new identity.
func (m *Mesh) IssueClient(directory, name string) error {
	if err := cmp.Or(credentials.FromName(name).Validate(), m.CA.CheckIssuable()); err != nil {
		return err
	}
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.WithDirectoryLock(directory, func() error {
		if err := cmp.Or(m.CA.CheckOutputDirectory(directory), checkClientSettings(directory)); err != nil {
			return fmt.Errorf("%w; choose another output directory", err)
		}
		if err := atomicfile.MakeDirectory(m.GetIssuedIdentities().getMarker(name), 0o700); err != nil {
			return err
		}
		if err := m.writeRevokedNodes(directory); err != nil {
			return err
		}
		if err := m.writeClientSettings(directory); err != nil {
			return err
		}
		// The key is the last file, so an interrupted call can be repeated.
		if err := m.CA.Issue(directory, credentials.FromName(name)); err != nil {
			return err
		}
		return atomicfile.SyncDirectory(directory)
	})
}

// checkClientSettings fails if directory has a config.json that is not a client's.
func checkClientSettings(directory string) error {
	if err := config.ReadSettings(directory, new(clientSettings)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("refusing to overwrite a file that is not a client's configuration: %w", err)
	}
	return nil
}

func (*clientSettings) Validate() error { return nil }

// ListIdentityDirectories returns the admin, client and node directories that
// exist in the mesh directory, except those of retired nodes.
func (m *Mesh) ListIdentityDirectories() []string {
	directories := []string{GetAdminDirectory(m.Directory), GetClientDirectory(m.Directory)}
	for _, id := range m.ListNodes() {
		if !m.AddressBook.Find(id).IsRetired() {
			directories = append(directories, config.GetNodeDirectory(m.Directory, id))
		}
	}
	return slices.DeleteFunc(directories, func(directory string) bool { return !atomicfile.IsPresent(directory) })
}
