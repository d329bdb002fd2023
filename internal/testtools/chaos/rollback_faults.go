package chaos

import (
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// The faults of this file accompany a rollback.

func (i *injector) getAdminBackupDirectory() string {
	return filepath.Join(i.directory, "admin-snapshot")
}

func (i *injector) backUpAdminDirectory() error {
	return replaceDirectory(i.getAdminBackupDirectory(), meshdirectory.GetAdminDirectory(i.directory))
}

// rollBackAdminDirectory returns admin/ to the time of the nodes' snapshots, in half of the calls. It returns
// the options that a restore of groups then needs, because only stale nodes may have the later updates.
func (i *injector) rollBackAdminDirectory(groups []topology.GroupID) (options []string, err error) {
	if i.complicationRandom.IntN(2) > 0 {
		return nil, nil
	}
	i.report.Situations[situationOldAdminRestore]++
	if slices.Contains(groups, topology.RegistryGroup) {
		for _, n := range i.getOwners(topology.RegistryGroup) {
			options = append(options, "--confirm-log", n.id.String())
		}
	}
	return options, replaceDirectory(meshdirectory.GetAdminDirectory(i.directory), i.getAdminBackupDirectory())
}

// startLatestStray starts a stray copy on the disk that the rollback is about to replace, in a quarter of the calls.
func startLatestStray(i *injector, n *node) error {
	if i.layout.Replicas == 1 || i.complicationRandom.IntN(4) > 0 {
		return nil
	}
	i.report.Situations[situationStrayInRollback]++
	stray := n.getSpareMachine()
	if err := n.installNode(stray, n.getMachine().getDataDirectory()); err != nil {
		return err
	}
	return i.startMachine(stray, i.getStrayRules())
}

// damageSnapshot corrupts a rolled-back disk, in a quarter of the calls.
func damageSnapshot(i *injector, n *node) error {
	if i.complicationRandom.IntN(4) > 0 {
		return nil
	}
	i.report.Situations[situationDamagedSnapshot]++
	return CorruptDirectory(n.getMachine().getDataDirectory(), i.complicationRandom)
}
