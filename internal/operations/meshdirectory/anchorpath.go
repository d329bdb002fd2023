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

	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// replacedSuffix and an address book version end the name of a replaced node's directory.
const replacedSuffix = "replaced-"

// ReadAnchorPath returns the anchorPath in the newest local config.json of node id, or "". After an
// interrupted replacement, that file is in a renamed directory.
func (m *Mesh) ReadAnchorPath(id topology.NodeID) (string, error) {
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
			return settings.AnchorPath, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return "", fmt.Errorf("the replacement needs the anchorPath of %s; repair or delete its %s: %w", id, config.SettingsFile, err)
		}
	}
	return "", nil
}
