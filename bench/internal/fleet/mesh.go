// Package fleet has the steps of one experiment on many machines. Each step is a command that an operator
// runs on every machine of a role, and that leaves small files in an output directory. Nothing here reaches another machine,
// except through the mesh.
package fleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"github.com/wilhaven/qcmesh/bench/internal/harness"
	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// The files of a kit, the directory that is copied to every machine.
const (
	executableFile = "qcmesh"
	archiveFile    = "mesh.tar.xz"
)

// anchorDirectory is relative to a node's directory, so the anchors are declared wherever a machine extracts the mesh.
// Without the final slash it would be no declaration.
const anchorDirectory = "../../anchors/"

// CreateKit builds qcmesh and this command into kitDirectory, and archives a new mesh there.
func CreateKit(ctx context.Context, kitDirectory, hostsPath string, nodeCount, basePort int) error {
	kitDirectory, err := filepath.Abs(kitDirectory)
	if err != nil {
		return err
	}
	if err := errors.Join(
		harness.BuildCommands(ctx, kitDirectory+"/", ".", "./cmd/qcmesh"),
		harness.BuildCommands(ctx, kitDirectory+"/", "bench", "./cmd/fleet"),
	); err != nil {
		return err
	}
	meshDirectory, err := os.MkdirTemp("", "qcmesh-fleet-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(meshDirectory)
	if _, err := harness.CaptureOutput(exec.CommandContext(ctx, filepath.Join(kitDirectory, executableFile), "init", "--directory", meshDirectory,
		"--hosts", hostsPath, "--nodes", strconv.Itoa(nodeCount), "--base-port", strconv.Itoa(basePort))); err != nil {
		return err
	}
	if err := declareAnchors(meshDirectory); err != nil {
		return err
	}
	_, err = harness.CaptureOutput(exec.CommandContext(ctx, "tar", "--create", "--xz", "--file", filepath.Join(kitDirectory, archiveFile),
		"--directory", meshDirectory, "admin", "client", "nodes"))
	return err
}

func declareAnchors(meshDirectory string) error {
	ids, err := meshdirectory.ListNodes(meshDirectory, "")
	if err != nil {
		return err
	}
	for _, id := range ids {
		path := filepath.Join(config.GetNodeDirectory(meshDirectory, id), config.SettingsFile)
		var settings config.NodeSettings
		if err := jsonfile.Read(path, &settings); err != nil {
			return err
		}
		settings.AnchorDirectory = anchorDirectory
		if err := writeJSON(path, settings); err != nil {
			return err
		}
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// Machine has the directories of one machine.
type Machine struct {
	// Name is the machine's name in the hosts file, or any label for a load machine.
	Name string
	// DataDirectory gets the mesh, and OutputDirectory the results.
	KitDirectory, DataDirectory, OutputDirectory string
}

func (m *Machine) getMeshDirectory() string { return filepath.Join(m.DataDirectory, "mesh") }

// extractMesh extracts the archive's subdirectories durably, unless an earlier call has.
func (m *Machine) extractMesh(ctx context.Context, subdirectories ...string) error {
	if atomicfile.IsPresent(m.getMeshDirectory()) {
		return nil
	}
	staging := m.getMeshDirectory() + ".partial"
	if err := errors.Join(os.RemoveAll(staging), os.MkdirAll(staging, 0o750)); err != nil {
		return err
	}
	arguments := append([]string{"--extract", "--file", filepath.Join(m.KitDirectory, archiveFile), "--directory", staging}, subdirectories...)
	if _, err := harness.CaptureOutput(exec.CommandContext(ctx, "tar", arguments...)); err != nil {
		return err
	}
	if _, err := harness.CaptureOutput(exec.CommandContext(ctx, "sync", "--file-system", staging)); err != nil {
		return err
	}
	if err := os.Rename(staging, m.getMeshDirectory()); err != nil {
		return fmt.Errorf("install the mesh: %w", err)
	}
	return atomicfile.SyncDirectory(m.DataDirectory)
}
