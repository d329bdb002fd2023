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
// those of its predecessors and replacements, those under otherSetting unless it is empty, and the targets of moves from any of them.
// It fails if one of the last two kinds is missing, because the volume may only be unmounted.
func ListRelated(node *config.Node, otherSetting string) ([]string, error) {
	own := filepath.Clean(node.GetAnchorDirectory())
	directories := appendMissing([]string{own}, listGenerations(own, node.ID))
	if otherSetting != "" {
		other := listGenerations(filepath.Clean(node.GetAnchorDirectoryFor(otherSetting)), node.ID)
		if len(other) == 0 {
			return nil, fmt.Errorf("the copy of the config.json of %s beside admin/ has the anchorDirectory %q, which is missing or unreadable on its machine, "+
				"and may have the only copy of a proof; mount it, or give that copy the node's own setting if it is lost", node.ID, otherSetting)
		}
		directories = appendMissing(directories, other)
	}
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

// saveMovePointer durably names target in source. The target, whose content is the newest again, keeps only a pointer
// that it inherits: source has one if the node has returned to it with an image.
func saveMovePointer(source, target string) error {
	inherited, err := os.ReadFile(filepath.Join(source, movedToFile))
	switch {
	case err == nil && atomicfile.IsSameFile(string(inherited), target):
		return nil
	case err == nil:
		if err := atomicfile.WriteDurably(filepath.Join(target, movedToFile), inherited); err != nil {
			return err
		}
	case atomicfile.IsPresent(filepath.Join(target, movedToFile)):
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
