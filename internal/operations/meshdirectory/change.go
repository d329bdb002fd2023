package meshdirectory

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

func listAddresses(book *topology.AddressBook) []topology.Address {
	return slices.Concat(book.Nodes, book.AddedNodes)
}

// listHosts omits hosts that have only retired nodes.
func listHosts(addresses []topology.Address) []Host {
	var hosts []Host
	for _, address := range omitRetired(addresses) {
		if host := GetHost(address); !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

func (c *bookChange) checkReachable(host Host) error {
	if existing := GetHost(c.book.Nodes[0]); existing.isLoopback() != host.isLoopback() {
		return newLoopbackError(host, existing)
	}
	return nil
}

// Replacement names the new host of a node. An empty host name keeps the address, and
// an empty site is that of the host if it is known, and otherwise the node's.
type Replacement struct {
	Node topology.NodeID
	Host Host
}

// ReplaceNodes gives each node a new directory with a new key and no data, and writes one
// address book that revokes their earlier keys. The previous directories are renamed, never deleted.
func (m *Mesh) ReplaceNodes(replacements []Replacement) (err error) {
	ids, anchorDirectories := make([]topology.NodeID, len(replacements)), map[topology.NodeID]string{}
	for index, replacement := range replacements {
		ids[index] = replacement.Node
		if anchorDirectories[replacement.Node], err = m.FindNodeAnchorDirectory(replacement.Node); err != nil {
			return err
		}
	}
	err = m.changeAddressBook(func(c *bookChange) error {
		for _, replacement := range replacements {
			address, err := c.chooseReplacementAddress(*c.book.Find(replacement.Node), replacement.Host)
			if err != nil {
				return err
			}
			address.Keys = c.book.Find(replacement.Node).Keys // The new generation must exceed them.
			*c.book.Find(replacement.Node) = address
		}
		if err := c.reserveVersion(); err != nil {
			return err
		}
		generation := c.chooseKeyGeneration(ids...)
		for _, id := range ids {
			c.revokeKeys(id, generation)
			if err := writeGeneration(c.pending.getGenerationPath(id), generation); err != nil {
				return err
			}
			if err := moveAside(config.GetNodeDirectory(m.Directory, id), fmt.Sprint(replacedSuffix, c.book.Version)); err != nil {
				return err
			}
			if err := m.issueNodeKey(id); err != nil {
				return err
			}
		}
		// Each directory gets the address book with all of the keys.
		return parallel.RunEach(ids, func(id topology.NodeID) error {
			// A formatted disk would claim that the node never acknowledged a record.
			// The journal of the replaced node may be in its anchor directory, so the subdirectory is new too.
			return m.writeNode(id, config.NodeSettings{AnchorDirectory: anchorDirectories[id], AnchorSubdirectory: fmt.Sprintf("%s.%d", id, generation)})
		})
	})
	if err != nil {
		return err
	}
	for _, id := range ids {
		err = errors.Join(err, os.Remove(m.getPendingFiles().getGenerationPath(id)))
	}
	return errors.Join(err, atomicfile.SyncDirectory(GetAdminDirectory(m.Directory)))
}

func (c *bookChange) chooseReplacementAddress(previous topology.Address, host Host) (topology.Address, error) {
	host.Name = cmp.Or(host.Name, GetHost(previous).Name)
	host, err := resolveHost(host, append([]Host{GetHost(previous)}, listHosts(listAddresses(c.book))...))
	if err != nil {
		return previous, err
	}
	if host.Name == GetHost(previous).Name {
		previous.Site = cmp.Or(host.Site, previous.Site)
		return previous, nil
	}
	for _, known := range listHosts(listAddresses(c.book)) {
		if known.Name == host.Name {
			host.Site = cmp.Or(host.Site, known.Site)
		}
	}
	host.Site = cmp.Or(host.Site, previous.Site)
	address, err := allocateAddress(listAddresses(c.book), host, c.mesh.settings.BasePort)
	return address, cmp.Or(err, c.checkReachable(host))
}

// UpdateClientDirectory writes the address book's endpoints to the mesh's client directory, if there is one, after UpdateRevocationFiles.
func (m *Mesh) UpdateClientDirectory() error {
	if err := m.UpdateRevocationFiles(); err != nil {
		return err
	}
	if directory := GetClientDirectory(m.Directory); atomicfile.IsPresent(directory) {
		return m.writeClientSettings(directory)
	}
	return nil
}

// ListPlacementWarnings names each group that would lose its majority with one
// host or site, in a mesh that has more than one.
func (m *Mesh) ListPlacementWarnings() []string {
	addresses, layout := listAddresses(&m.AddressBook), m.GetLayout()
	if layout.Replicas < minFailureDomainCount {
		return nil
	}
	var warnings []string
	check := func(kind string, domainCount int, getDomain func(Host) string) {
		memberCounts := map[string]int{}
		for _, id := range m.AddressBook.ListMembers() {
			address := *m.AddressBook.Find(id)
			domain := getDomain(GetHost(address))
			if layout.Slot(id) == 0 {
				clear(memberCounts)
			}
			memberCounts[domain]++
			if !address.IsRetired() && domainCount > 1 && memberCounts[domain] == layout.BlockingCount() {
				warnings = append(warnings, fmt.Sprintf("group %d loses its majority if %s %q fails", layout.Group(id), kind, domain))
			}
		}
	}
	hosts := listHosts(addresses)
	if index := slices.IndexFunc(hosts, func(host Host) bool { return host.Site == "" }); index >= 0 && countSites(hosts) > 1 {
		warnings = append(warnings, fmt.Sprintf("host %q has no site although others have; all such hosts count as one more site", hosts[index].Name))
	}
	check("host", len(hosts), func(host Host) string { return host.Name })
	check("site", countSites(hosts), func(host Host) string { return host.Site })
	return warnings
}
