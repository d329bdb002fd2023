package meshdirectory

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

const (
	// replacedSuffix and an address book version end the name of a replaced node's directory.
	replacedSuffix = "replaced-"
	// testAnchorDirectory is the mesh directory's anchors/, relative to a node's directory.
	// Without the final slash it would be no declaration; see config.IsAnchorDeclaration.
	testAnchorDirectory = "../../anchors/"
)

// adminSettings is admin/config.json.
type adminSettings struct {
	config.MeshSettings
	// AnchorDirectory is the setting that Init gave to the nodes. It is nil in a mesh of an earlier release.
	AnchorDirectory *string `json:"anchorDirectory,omitempty"`
}

// chooseAnchorDirectory returns the anchorDirectory of a new mesh's nodes.
func chooseAnchorDirectory(options Options) (string, error) {
	switch {
	case options.AnchorDirectory != "":
		return filepath.Abs(options.AnchorDirectory)
	case options.IsTestMesh:
		return testAnchorDirectory, nil
	}
	return "", nil
}

// FindAnchorDirectory returns the anchorDirectory for added nodes, or "". An operator may have changed
// the setting since Init, so the local node directories take precedence. They must all have the same one.
func (m *Mesh) FindAnchorDirectory() (string, error) {
	var values []string
	for id, address := range m.AddressBook.All() {
		var settings config.NodeSettings
		err := jsonfile.Read(filepath.Join(config.GetNodeDirectory(m.Directory, id), config.SettingsFile), &settings)
		if errors.Is(err, fs.ErrNotExist) || address.IsRetired() {
			continue
		} else if err != nil {
			return "", fmt.Errorf("a new node needs the anchorDirectory of the others; repair or delete this file: %w", err)
		}
		values = append(values, settings.AnchorDirectory)
	}
	switch values = slices.Compact(values); {
	case len(values) == 1:
		return values[0], nil
	case len(values) == 0 && m.settings.AnchorDirectory != nil:
		return *m.settings.AnchorDirectory, nil
	}
	return "", nil
}

// FindNodeAnchorDirectory returns the anchorDirectory in the newest local config.json of node id, or else
// FindAnchorDirectory. After an interrupted replacement, that file is in a renamed directory.
func (m *Mesh) FindNodeAnchorDirectory(id topology.NodeID) (string, error) {
	parent, prefix := config.GetNodesDirectory(m.Directory), id.String()+"."+replacedSuffix
	entries, err := os.ReadDir(parent)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	var names []string
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) && entry.IsDir() {
			names = append(names, entry.Name())
		}
	}
	countDigits := func(name string) int {
		version, _, _ := strings.Cut(name[len(prefix):], ".")
		return len(version)
	}
	// ReadDir has sorted the versions of one length.
	slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(countDigits(a), countDigits(b)) })
	for _, name := range slices.Backward(append(names, id.String())) {
		var settings config.NodeSettings
		if err := jsonfile.Read(filepath.Join(parent, name, config.SettingsFile), &settings); err == nil {
			return settings.AnchorDirectory, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("the replacement needs the anchorDirectory of %s; repair or delete its %s: %w", id, config.SettingsFile, err)
		}
	}
	return m.FindAnchorDirectory()
}

// ChangeNodeSettings durably applies change to the config.json of node id.
func ChangeNodeSettings(meshDirectory string, id topology.NodeID, change func(*config.NodeSettings)) error {
	directory := config.GetNodeDirectory(meshDirectory, id)
	var settings config.NodeSettings
	if err := config.ReadSettings(directory, &settings); err != nil {
		return err
	}
	change(&settings)
	return errors.Join(writeSettings(directory, settings), atomicfile.SyncDirectory(directory))
}
