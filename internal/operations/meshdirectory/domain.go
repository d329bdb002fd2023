package meshdirectory

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// FailureDomain selects the nodes of a host, of a site, or of both. An empty field selects none.
type FailureDomain struct{ HostName, Site string }

// SelectNodes returns the nodes of d that are not retired, and fails if there is none.
func (d FailureDomain) SelectNodes(book *topology.AddressBook) (ids []topology.NodeID, err error) {
	selected := Host{Name: d.HostName}
	hasHost := selected.validate() == nil
	for id, address := range book.All() {
		if host := GetHost(*address); !address.IsRetired() && (hasHost && host.isSameMachine(selected) || d.Site != "" && host.Site == d.Site) {
			ids = append(ids, id)
		}
	}
	switch {
	case len(ids) > 0:
		return ids, nil
	case d.HostName == d.Site:
		return nil, fmt.Errorf("the mesh has no node, host or site %.300q; `qcmesh topology` lists them", d.Site)
	case d.Site != "":
		return nil, fmt.Errorf("the mesh has no site %.300q; `qcmesh topology` lists the sites", d.Site)
	}
	return nil, fmt.Errorf("the mesh has no host %.300q; `qcmesh topology` lists the hosts", d.HostName)
}

// PlanReplacements moves the nodes of each host of d to one of hosts, in order, and starts again at
// the first if there are too few. Nodes of one host stay together, so with enough hosts no group gains a shared one.
func (d FailureDomain) PlanReplacements(book *topology.AddressBook, hosts []Host) ([]Replacement, error) {
	ids, err := d.SelectNodes(book)
	if err != nil {
		return nil, err
	}
	var oldNames []string
	replacements := make([]Replacement, len(ids))
	for index, id := range ids {
		name := GetHost(*book.Find(id)).Name
		if !slices.Contains(oldNames, name) {
			oldNames = append(oldNames, name)
		}
		replacements[index] = Replacement{id, hosts[slices.Index(oldNames, name)%len(hosts)]}
	}
	if len(hosts) > len(oldNames) {
		return nil, fmt.Errorf("there are %d new hosts, expected at most %d, one for each replaced host", len(hosts), len(oldNames))
	}
	return replacements, nil
}
