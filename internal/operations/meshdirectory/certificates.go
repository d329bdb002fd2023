package meshdirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
)

// extraHostsFile lists, one per line, the host names that every node's certificate has beside its own.
const extraHostsFile = "extra-hosts"

var extraHostPattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,63}(\.[A-Za-z0-9_-]{1,63})*$`)

// LoadCA sets m.CA from the admin directory.
func (m *Mesh) LoadCA() error {
	directory := GetAdminDirectory(m.Directory)
	loaded, err := ca.Load(directory)
	if err != nil {
		return fmt.Errorf("load the CA's certificate, of which every node's directory has a copy: %w", err)
	}
	content, err := textfile.Read(filepath.Join(directory, extraHostsFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	loaded.Profile = ca.Profile{MeshURI: config.FormatMeshURI(m.Genesis), ExtraHosts: strings.Fields(string(content))}
	loaded.GetTrust().MeshURI = loaded.MeshURI
	m.CA = loaded.WithLayout(m.GetLayout())
	return nil
}

// AddExtraHosts makes all later node certificates, those of new nodes included, valid for hosts.
func (m *Mesh) AddExtraHosts(hosts []string) error {
	if len(hosts) == 0 {
		return nil
	}
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !extraHostPattern.MatchString(host) {
			return fmt.Errorf("extra host %q is invalid, expected a DNS name or an IP address without a port", host)
		}
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(m.CA.ExtraHosts, hosts))))
	if err := atomicfile.WriteDurably(filepath.Join(GetAdminDirectory(m.Directory), extraHostsFile), []byte(strings.Join(all, "\n")+"\n")); err != nil {
		return err
	}
	return m.LoadCA()
}

// ChangeCA runs change on the admin directory, and copies the resulting ca.pem to the other local directories.
func (m *Mesh) ChangeCA(change func(adminDirectory string) error) error {
	return atomicfile.WithDirectoryLock(GetAdminDirectory(m.Directory), func() error {
		if err := change(GetAdminDirectory(m.Directory)); err != nil {
			return err
		}
		if err := m.LoadCA(); err != nil {
			return err
		}
		for _, directory := range m.ListIdentityDirectories() {
			if err := errors.Join(ca.WriteTrust(directory, m.CA.GetTrust()), atomicfile.SyncDirectory(directory)); err != nil {
				return err
			}
		}
		return nil
	})
}
