package keys

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// ErrNodesOmitted is wrapped by the error of a command for all identities that has handled every one but some nodes.
var ErrNodesOmitted = errors.New("nodes are omitted")

// selectDirectories returns named, unless one of them has a revoked identity. Without any, it returns the mesh directory's identities,
// and an omission that names the nodes whose current key it lacks. requiredFiles names what the caller reads from a node's directory.
func (a *Manager) selectDirectories(named []string, requiredFiles string) (directories []string, omission, err error) {
	if len(named) > 0 {
		return named, nil, a.checkNotRevoked(named)
	}
	directories = a.Mesh.ListIdentityDirectories()
	var omitted []topology.NodeID
	for _, id := range a.ListNodesWithUncounted() {
		directory, keys := config.GetNodeDirectory(a.Mesh.Directory, id), a.Mesh.AddressBook.GetKeys(id)
		// Any other error is left to the caller. A directory that awaits an external CA has no certificate yet.
		identity, err := readIdentity(directory)
		isOutdated := err == nil && keys.IsRevoked(identity.KeyGeneration)
		if isOutdated || errors.Is(err, fs.ErrNotExist) && !slices.Contains(directories, directory) {
			directories = slices.DeleteFunc(directories, func(listed string) bool { return listed == directory })
			if !keys.AwaitsReplacement {
				omitted = append(omitted, id)
			}
		}
	}
	if len(omitted) > 0 {
		omission = fmt.Errorf("%d %w, because %s lacks their current certificates: %s; copy %s from each one's host to nodes/NODE/, and run this command again",
			len(omitted), ErrNodesOmitted, config.GetNodesDirectory(a.Mesh.Directory), membership.FormatNodeList(omitted), requiredFiles)
	}
	return directories, omission, nil
}

// checkNotRevoked fails if the admin directory has revoked the identity in one of directories, which no new certificate changes.
func (a *Manager) checkNotRevoked(directories []string) error {
	revoked, err := a.Journal.ListRevocations()
	if err != nil {
		return err
	}
	for _, directory := range directories {
		identity, err := readIdentity(directory)
		if err != nil {
			continue // The caller reports it.
		}
		id, err := topology.ParseNodeID(identity.Name)
		if slices.Contains(revoked, identity.Name) || err == nil && a.Mesh.AddressBook.GetKeys(id).IsRevoked(identity.KeyGeneration) {
			return fmt.Errorf("the identity %q in %s is revoked, so no node would accept a new certificate for it", identity.Name, directory)
		}
	}
	return nil
}

func readIdentity(directory string) (credentials.Identity, error) {
	leaf, err := credentials.ReadLeaf(filepath.Join(directory, credentials.CertificateFile))
	if err != nil {
		return credentials.Identity{}, err
	}
	return credentials.FromCertificate(leaf)
}
