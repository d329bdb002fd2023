package sequences

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// maxGroupCount keeps the nodes within the ports that the mesh has reserved.
const maxGroupCount = 6

func (o *operator) listGroups() []topology.GroupID {
	return slices.Concat(o.activeGroups, o.drainedGroups)
}

func (o *operator) listNodes() []topology.NodeID { return o.mesh.ListOwners(o.listGroups()...) }

func (o *operator) addGroup() {
	if o.nextGroup == maxGroupCount {
		return
	}
	o.runCommand("topology", "add", "--nodes", fmt.Sprint(o.replicas))
	o.mesh.StartNodes(o.mesh.ListOwners(o.nextGroup)...)
	o.runCommand("topology", "activate")
	o.activeGroups = append(o.activeGroups, o.nextGroup)
	o.nextGroup++
}

func (o *operator) drainGroup() {
	if len(o.activeGroups) == 1 {
		o.addGroup()
	}
	if len(o.activeGroups) == 1 {
		return
	}
	index := o.random.IntN(len(o.activeGroups))
	o.runCommand("topology", "drain", fmt.Sprint(o.activeGroups[index]))
	o.drainedGroups = append(o.drainedGroups, o.activeGroups[index])
	o.activeGroups = slices.Delete(o.activeGroups, index, index+1)
}

func (o *operator) retireGroup() {
	isRetirable := func(group topology.GroupID) bool { return group != topology.RegistryGroup }
	for range 2 { // The first drain may select the registry group.
		if !slices.ContainsFunc(o.drainedGroups, isRetirable) {
			o.drainGroup()
		}
	}
	index := slices.IndexFunc(o.drainedGroups, isRetirable)
	if index < 0 {
		return
	}
	o.registerNextEpochs()
	o.pruneSupersededEpochs()
	o.runCommand("topology", "retire", fmt.Sprint(o.drainedGroups[index]))
	o.mesh.KillNodes(o.mesh.ListOwners(o.drainedGroups[index])...)
	o.drainedGroups = slices.Delete(o.drainedGroups, index, index+1)
}

func (o *operator) replaceNode() {
	id := drawElement(o.random, o.listNodes())
	if o.random.IntN(2) == 0 {
		o.runCommand("identity", "revoke", id.String(), "--force")
	}
	o.mesh.KillNodes(id)
	o.runCommand("topology", "replace", id.String(), "--host", fmt.Sprint("127.0.0.", 1+o.random.IntN(3)))
	o.mesh.StartNodes(id)
}
