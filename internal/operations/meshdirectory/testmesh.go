package meshdirectory

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// incompleteMarkerName is a file with the name of the mesh that BuildTestMesh has not completed.
const incompleteMarkerName = "INCOMPLETE"

// BuildTestMesh creates a test mesh, and calls populate. options.Directory must be missing or empty,
// or have the mesh of a call that has failed or was killed, which this call replaces.
func BuildTestMesh(options Options, populate func() error) error {
	if err := atomicfile.MakeDirectory(options.Directory, 0o750); err != nil {
		return err
	}
	options.IsTestMesh = true
	markerPath := filepath.Join(options.Directory, incompleteMarkerName)
	return atomicfile.WithFileLock(markerPath, func() error {
		if err := removeIncompleteMesh(options.Directory); err != nil {
			return err
		}
		if err := atomicfile.WriteDurably(markerPath, []byte(options.Mesh)); err != nil {
			return err
		}
		if err := Init(options); err != nil {
			return err
		}
		if err := populate(); err != nil {
			return fmt.Errorf("the mesh in %s is incomplete, so run the command again: %w", options.Directory, err)
		}
		return errors.Join(os.Remove(markerPath), atomicfile.SyncDirectory(options.Directory))
	})
}

// removeIncompleteMesh removes nothing, and fails, if directory has anything but the mesh that its marker names.
func removeIncompleteMesh(directory string) error {
	staging := filepath.Join(directory, partialStagingName)
	// admin/ identifies the others, so it goes last, by a rename.
	paths := []string{
		GetInitialRecoveryKeyPath(directory), GetClientDirectory(directory), config.GetNodesDirectory(directory),
		filepath.Join(directory, "anchors"), filepath.Join(directory, "logs"), filepath.Join(directory, completeStagingName), staging,
	}
	adminDirectory, isIncomplete := GetAdminDirectory(directory), hasIncompleteMesh(directory)
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		name := entry.Name()
		path := filepath.Join(directory, name)
		isRemovable := isIncomplete && (path == adminDirectory || slices.Contains(paths, path))
		// The marker's lock and temporary files are hidden, and start with its name.
		isMarker := name == incompleteMarkerName || strings.HasPrefix(name, "."+incompleteMarkerName)
		if !isRemovable && !isMarker && name != partialStagingName && name != "lost+found" {
			return fmt.Errorf("%s has %q, expected a new or empty directory", directory, name)
		}
	}
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if !atomicfile.IsPresent(adminDirectory) {
		return nil
	}
	return errors.Join(os.Rename(adminDirectory, staging), os.RemoveAll(staging))
}

func hasIncompleteMesh(directory string) bool {
	name, err := os.ReadFile(filepath.Join(directory, incompleteMarkerName))
	if err != nil {
		return false
	}
	// Init moves the recovery key out of its staging directory before admin/.
	return slices.ContainsFunc([]string{directory, filepath.Join(directory, completeStagingName)}, func(parent string) bool {
		var settings adminSettings
		return jsonfile.Read(filepath.Join(GetAdminDirectory(parent), config.SettingsFile), &settings) == nil && settings.Mesh == string(name)
	})
}
