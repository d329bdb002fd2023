package meshdirectory

import (
	"fmt"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// ListAddedOwners returns the owners that extend the groups of five, except those of retired groups.
func (m *Mesh) ListAddedOwners() []topology.NodeID {
	return slices.DeleteFunc(m.ListNodes(), func(id topology.NodeID) bool { return !id.IsAdded() || m.AddressBook.Find(id).IsRetired() })
}

// BeginGrowth writes the directory of a sixth owner for each group, and an address book at topology.GrowthListed.
// If hosts is empty, it uses the mesh's current hosts. After an interrupted call, it revokes the keys of that one.
func (m *Mesh) BeginGrowth(hosts []Host) error {
	anchorDirectory, err := m.FindAnchorDirectory()
	if err != nil {
		return err
	}
	return m.changeAddressBook(func(c *bookChange) error {
		if hosts, err = c.chooseHosts(hosts); err != nil {
			return err
		}
		if err := placeAddedOwners(c.book, hosts, m.settings.BasePort); err != nil {
			return err
		}
		if err := c.reserveVersion(); err != nil {
			return err
		}
		ids := m.ListAddedOwners()
		if c.interruptedVersionCount > 0 || c.mayHaveUnlistedKeys() {
			if err := c.revokeUnlistedKeys(ids); err != nil {
				return err
			}
		}
		err := parallel.RunEach(ids, func(id topology.NodeID) error {
			if err := moveAside(config.GetNodeDirectory(m.Directory, id), "interrupted"); err != nil {
				return err
			}
			return m.issueNodeKey(id)
		})
		if err != nil {
			return err
		}
		// Like a replacement, an added owner gets no formatted disk, and refills from its peers.
		return parallel.RunEach(ids, func(id topology.NodeID) error {
			return m.writeNode(id, config.NodeSettings{AnchorDirectory: anchorDirectory})
		})
	})
}

// CheckGrowthHosts fails if hosts is not empty, and lacks the host of an owner that BeginGrowth has placed.
func (m *Mesh) CheckGrowthHosts(hosts []Host) error {
	for _, id := range m.ListAddedOwners() {
		if placed := GetHost(*m.AddressBook.Find(id)); len(hosts) > 0 && !slices.ContainsFunc(hosts, placed.isSameMachine) {
			return fmt.Errorf("%s is already on host %q, which --hosts lacks; omit that flag to continue, or first run `qcmesh topology replace %[1]s --host HOST`", id, placed.Name)
		}
	}
	return nil
}

// AdvanceGrowth writes an address book with the next growth step.
func (m *Mesh) AdvanceGrowth() error {
	if err := m.changeAddressBook(func(c *bookChange) error { c.book.Growth++; return nil }); err != nil {
		return err
	}
	return m.LoadCA()
}

// ListOutdatedCertificates returns those of ListIdentityDirectories whose certificates do not state the added owner.
func (m *Mesh) ListOutdatedCertificates() (directories []string, err error) {
	for _, directory := range m.ListIdentityDirectories() {
		path := filepath.Join(directory, credentials.CertificateFile)
		if !atomicfile.IsPresent(path) {
			continue
		}
		leaf, err := credentials.ReadLeaf(path)
		if err != nil {
			return nil, err
		}
		if layout, err := credentials.GetLayout(leaf); err != nil || !layout.HasAddedOwner {
			directories = append(directories, directory)
		}
	}
	return directories, nil
}
