package anchordirectory

import (
	"cmp"
	"encoding/json"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

const (
	// locationFile is in the data directory, because the node's own directory may be read-only.
	locationFile          = "anchor-location.json"
	locationFormatVersion = 1
)

// location is the setting of a node's last start, with absolute paths.
type location struct {
	FormatVersion int `json:"formatVersion"`
	// DataDirectory keeps a copy of data/ from taking the journal of the original.
	DataDirectory string `json:"dataDirectory"`
	// DeclaredDirectory lacks the node's subdirectory, so a replacement never finds the journal of its predecessor.
	DeclaredDirectory string `json:"anchorDirectory"`
}

func getLocation(node *config.Node) (location, error) {
	dataDirectory, dataErr := filepath.Abs(node.DataDirectory)
	current := location{FormatVersion: locationFormatVersion, DataDirectory: dataDirectory}
	var anchorErr error
	if node.DeclaredDirectory != "" {
		current.DeclaredDirectory, anchorErr = filepath.Abs(node.DeclaredDirectory)
	}
	return current, cmp.Or(dataErr, anchorErr)
}

// readLocation returns the zero value if the file is missing or damaged.
func readLocation(node *config.Node) (saved location) {
	if jsonfile.Read(filepath.Join(node.DataDirectory, locationFile), &saved) != nil || saved.FormatVersion != locationFormatVersion {
		return location{}
	}
	return saved
}

// SaveLocation lets a later Prepare find the node's anchor directory under another setting. The data directory must exist.
func SaveLocation(node *config.Node) error {
	current, err := getLocation(node)
	if err != nil || current == readLocation(node) {
		return err
	}
	content, err := json.Marshal(current)
	if err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(node.DataDirectory, locationFile), content)
}

// listLastDirectory returns the anchor directory of the node's last start, or nothing if that is unknown.
func listLastDirectory(node *config.Node) []string {
	current, err := getLocation(node)
	if saved := readLocation(node); err == nil && saved.DataDirectory == current.DataDirectory {
		return []string{getAnchorDirectory(node, saved.DeclaredDirectory)}
	}
	return nil
}

// getAnchorDirectory returns the node's anchor directory under the setting declaredDirectory.
func getAnchorDirectory(node *config.Node, declaredDirectory string) string {
	changed := *node
	changed.DeclaredDirectory = declaredDirectory
	return changed.GetAnchorDirectory()
}
