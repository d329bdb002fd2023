package meshtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/restore"
)

const resumeTimeout = 10 * time.Second

// LoadNode reads the directory of node id.
func (m *Mesh) LoadNode(id topology.NodeID) *config.Node {
	m.t.Helper()
	node, err := config.Load(m.Directory, id)
	RequireNoError(m.t, err)
	return node
}

// GetAnchorDirectory returns the directory of a node's journal and received updates.
func (m *Mesh) GetAnchorDirectory(id topology.NodeID) string {
	m.t.Helper()
	return m.LoadNode(id).GetAnchorDirectory()
}

// SetAnchorDirectory changes the setting for the next start of the nodes. An empty directory withdraws the declaration.
func (m *Mesh) SetAnchorDirectory(directory string, ids ...topology.NodeID) {
	m.t.Helper()
	for _, id := range ids {
		RequireNoError(m.t, meshdirectory.ChangeNodeSettings(m.Directory, id, func(settings *config.NodeSettings) { settings.AnchorDirectory = directory }))
	}
}

// RemoveAnchor deletes the journal of a stopped node, and any anchor.bin with its markers. It keeps the received updates.
func (m *Mesh) RemoveAnchor(id topology.NodeID) {
	m.t.Helper()
	node := m.LoadNode(id)
	for _, pattern := range []string{filepath.Join(node.GetAnchorDirectory(), "*journal*"), node.GetAnchorPath(), node.GetAnchorPath() + ".*-*"} {
		paths, err := filepath.Glob(pattern)
		RequireNoError(m.t, err)
		for _, path := range paths {
			RequireNoError(m.t, os.Remove(path))
		}
	}
}

// BackUpMachines is BackUpDisks that also copies the anchor directories, as an image of each machine would.
// A declaration is then false. The rollback writes new files, which a file system with birth times reveals.
func (m *Mesh) BackUpMachines(ids ...topology.NodeID) (rollBack func()) {
	m.t.Helper()
	return m.backUp(ids, func(id topology.NodeID) []string {
		return []string{config.GetDataDirectory(m.Directory, id), m.GetAnchorDirectory(id)}
	})
}

// BackUpDisks stops the nodes, copies their data and makes them ready again. The
// returned function stops them and starts them from the copies, without waiting.
func (m *Mesh) BackUpDisks(ids ...topology.NodeID) (rollBack func()) {
	m.t.Helper()
	return m.backUp(ids, func(id topology.NodeID) []string { return []string{config.GetDataDirectory(m.Directory, id)} })
}

func (m *Mesh) backUp(ids []topology.NodeID, listDirectories func(topology.NodeID) []string) (rollBack func()) {
	m.t.Helper()
	backups := map[string]string{}
	m.StopNodes(ids...)
	for _, id := range ids {
		for _, directory := range listDirectories(id) {
			backups[directory] = m.t.TempDir()
			RequireNoError(m.t, meshdirectory.ReplaceDirectory(backups[directory], directory))
		}
	}
	m.StartNodes(ids...)
	return func() {
		m.t.Helper()
		m.StopNodes(ids...) // Without a checkpoint, the journal would complete a backup that it has continued before.
		for directory, backup := range backups {
			RequireNoError(m.t, meshdirectory.ReplaceDirectory(directory, backup))
		}
		RequireNoError(m.t, m.Start(ids...))
	}
}

// Resume runs `qcmesh resume` for the running nodes, and waits until they are ready. It repeats
// the command, because a node that a loaded machine has paused needs a new statement.
func (m *Mesh) Resume() {
	m.t.Helper()
	authority := restore.New(membership.New(m.OpenAdmin()))
	authority.Timeout = resumeTimeout
	WaitUntil(m.t, func() error {
		_, resumeErr := authority.Resume(m.t.Context(), nil, func(*restore.Resumption) error { return nil })
		for _, process := range m.ListProcesses() {
			if err := process.CheckReady(m.t.Context()); err != nil && !process.HasExited() {
				return errors.Join(resumeErr, err)
			}
		}
		return nil
	})
}

// WaitForStatus waits until each of the nodes answers with a status that matches.
func (m *Mesh) WaitForStatus(matches func(meshclient.NodeStatus) bool, ids ...topology.NodeID) {
	m.t.Helper()
	authority := restore.New(membership.New(m.OpenAdmin()))
	WaitUntil(m.t, func() error {
		statuses := map[string]meshclient.NodeStatus{}
		for _, group := range authority.FetchStatus(m.t.Context()).Groups {
			for _, node := range group.Nodes {
				statuses[node.ID] = node
			}
		}
		for _, id := range ids {
			if status := statuses[id.String()]; status.ID == "" || status.Error != "" || !matches(status) {
				return fmt.Errorf("the status of %s does not match: %+v", id, status)
			}
		}
		return nil
	})
}
