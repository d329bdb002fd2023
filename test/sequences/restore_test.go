package sequences

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
	"github.com/wilhaven/qcmesh/internal/testtools/chaos"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func (o *operator) backUpDisks() {
	directory, ids := o.t.TempDir(), o.listNodes()
	o.mesh.StopNodes(ids...)
	for _, id := range ids {
		meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(filepath.Join(directory, id.String()), config.GetDataDirectory(o.mesh.Directory, id)))
	}
	o.backupDirectories = append(o.backupDirectories, directory)
	o.mesh.StartNodes(ids...)
	o.journalBackups = append(o.journalBackups, o.t.TempDir())
	meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(o.journalBackups[len(o.journalBackups)-1], o.getJournalDirectory()))
}

func (o *operator) getJournalDirectory() string {
	return filepath.Join(meshdirectory.GetAdminDirectory(o.mesh.Directory), "journal")
}

func (o *operator) rollBackJournal() {
	index := o.random.IntN(len(o.journalBackups))
	o.t.Logf("  the journal gets backup %d", index)
	o.mayJournalBeOld = true
	meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(o.getJournalDirectory(), o.journalBackups[index]))
}

// rollBackDisks restarts the nodes from one backup or from several, with or without their anchors.
// A quarter of the disks are damaged too.
func (o *operator) rollBackDisks(ids []topology.NodeID) {
	backupIndex := o.random.IntN(len(o.backupDirectories))
	mixesBackups, keepsAnchors := o.random.IntN(3) == 0, o.random.IntN(2) == 0
	o.mesh.KillNodes(ids...)
	var backupIndexes []int
	for _, id := range ids {
		if mixesBackups {
			backupIndex = o.random.IntN(len(o.backupDirectories))
		}
		backupIndexes = append(backupIndexes, backupIndex)
		source := filepath.Join(o.backupDirectories[backupIndex], id.String())
		meshtest.RequireNoError(o.t, os.MkdirAll(source, 0o700))
		meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(config.GetDataDirectory(o.mesh.Directory, id), source))
		if o.random.IntN(4) == 0 {
			o.t.Logf("  the disk of %s is damaged", id)
			meshtest.RequireNoError(o.t, chaos.CorruptDirectory(config.GetDataDirectory(o.mesh.Directory, id), rand.New(rand.NewPCG(o.random.Uint64(), 0))))
		}
		if !keepsAnchors {
			o.mesh.RemoveAnchor(id)
		}
	}
	o.t.Logf("  nodes %v get backups %v, keepsAnchors is %t", ids, backupIndexes, keepsAnchors)
	meshtest.RequireNoError(o.t, o.mesh.Start(ids...))
}

func (o *operator) rollBackMinority() {
	owners := o.mesh.ListOwners(drawElement(o.random, o.listGroups()))
	first := o.random.IntN(len(owners) - 1)
	o.rollBackDisks(owners[first : first+2])
}

func (o *operator) restoreGroup() {
	group := drawElement(o.random, o.listGroups())
	o.restoreGroups(fmt.Sprint("--group=", group), group)
}

func (o *operator) restoreMesh() { o.restoreGroups("--all", o.listGroups()...) }

// restoreGroups expects the restore to seal exactly the epochs with a stripe on one of groups.
// No evidence is exported, and the journal may be old: the nodes keep their received-updates/.
func (o *operator) restoreGroups(selectionFlag string, groups ...topology.GroupID) {
	observer := o.mesh.OpenAdmin()
	state, err := observer.FetchRegistry(o.t.Context())
	meshtest.RequireNoError(o.t, err)
	isSelected := func(group topology.GroupID) bool { return slices.Contains(groups, group) }
	for _, c := range o.model.committees {
		for _, e := range c.epochs {
			if !e.isPruned && slices.ContainsFunc(state.FindEpoch(e.Name, e.Epoch).Stripes, isSelected) {
				e.sealedThrough, e.isRestored = registry.AllRounds, true
			}
		}
	}
	o.rollBackDisks(o.mesh.ListOwners(groups...))
	if o.random.IntN(2) == 0 {
		o.rollBackJournal()
	}
	waitForAnswers(o.t, observer)
	var names []string
	for _, id := range o.listNodes() {
		names = append(names, id.String())
	}
	var result restore.Result
	arguments := []string{"restore", "--json", selectionFlag, "--confirm-stopped", strings.Join(names, ",")}
	if o.mayJournalBeOld {
		arguments = append(arguments, "--confirm-log", strings.Join(names, ","))
	}
	o.runCommand(arguments...).DecodeJSON(&result)
	o.mayJournalBeOld = false
	o.unusedEpoch = max(o.unusedEpoch, result.UnusedEpoch)
	o.registerNextEpochs()
}

func waitForAnswers(t *testing.T, observer *admin.Admin) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		for _, group := range observer.FetchStatus(t.Context()).Groups {
			for _, node := range group.Nodes {
				if node.Error != "" {
					return fmt.Errorf("%s does not answer: %s", node.ID, node.Error)
				}
			}
		}
		return nil
	})
}
