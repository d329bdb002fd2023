package anchordirectory

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// ListRelated returns the node's other anchor directories, whose received updates may be newer than its own:
// those of its predecessors and replacements, and the targets of moves from any of them.
// It fails if such a target is missing, because the volume may only be unmounted.
func ListRelated(node *config.Node) ([]string, error) {
	own := filepath.Clean(node.GetAnchorDirectory())
	directories := appendMissing([]string{own}, listGenerations(own, node.ID))
	for index := 0; index < len(directories); index++ {
		pointerPath := filepath.Join(directories[index], movedToFile)
		target, err := os.ReadFile(pointerPath)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		targets := listGenerations(string(target), node.ID)
		if len(targets) == 0 {
			return nil, fmt.Errorf("the anchor directory of %s has moved to %q, which is missing or unreadable, and may have the only copy of a proof; "+
				"mount it, or delete %s if it is lost", node.ID, target, pointerPath)
		}
		directories = appendMissing(directories, targets)
	}
	return directories[1:], nil
}

func appendMissing(directories, added []string) []string {
	for _, directory := range added {
		if !slices.ContainsFunc(directories, func(listed string) bool { return atomicfile.IsSameFile(listed, directory) }) {
			directories = append(directories, directory)
		}
	}
	return directories
}

// listGenerations returns the readable ones among directory and its siblings ID and ID.GENERATION, which `topology replace` names.
func listGenerations(directory string, id topology.NodeID) []string {
	candidates := []string{directory}
	entries, _ := os.ReadDir(filepath.Dir(directory)) // The node may have access only to its own subdirectory.
	for _, entry := range entries {
		if name, generation, _ := strings.Cut(entry.Name(), "."); name == id.String() && strings.Trim(generation, "0123456789") == "" {
			candidates = append(candidates, filepath.Join(filepath.Dir(directory), entry.Name()))
		}
	}
	return slices.DeleteFunc(candidates, func(candidate string) bool {
		_, err := os.ReadDir(candidate)
		return err != nil
	})
}

// saveMovePointer durably names target in source. It removes the pointer of target, whose content is the newest again.
func saveMovePointer(source, target string) error {
	if atomicfile.IsPresent(filepath.Join(target, movedToFile)) {
		if err := removeFiles(target, []string{movedToFile}); err != nil {
			return err
		}
	}
	absolute, err := filepath.Abs(target)
	if err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(source, movedToFile), []byte(absolute))
}
