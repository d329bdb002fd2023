package config

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

const anchorFile = "anchor.bin"

// GetAnchorPath returns the path of the node's anchor, which by default is beside its data directory.
func (c *Node) GetAnchorPath() string {
	return cmp.Or(c.AnchorPath, filepath.Join(filepath.Dir(c.DataDirectory), anchorFile))
}

// GetActivationPath returns the path of an empty file which shows that this replacement has been active, or has used an anchorPath.
// Its name has the key's generation, so no backup of the replaced machine has it.
func (c *Node) GetActivationPath() string {
	return filepath.Join(filepath.Dir(c.DataDirectory), fmt.Sprint("activated-v1-", c.Credentials.Identity().KeyGeneration))
}

// NeedsAnchorPathCheck reports whether the node, unless it has an anchorPath, must wait for an operator if another node has one.
func (c *Node) NeedsAnchorPathCheck() bool {
	return c.IsAnchorPathUnknown && !atomicfile.IsPresent(c.GetActivationPath())
}

// resolveAnchorPath checks the anchorPath of a node's config.json, which may be empty.
func resolveAnchorPath(nodeDirectory, dataDirectory, anchorPath string) (string, error) {
	if anchorPath != "" && !filepath.IsAbs(anchorPath) {
		anchorPath = filepath.Join(nodeDirectory, anchorPath)
	}
	path := (&Node{AnchorPath: anchorPath, DataDirectory: dataDirectory}).GetAnchorPath()
	target, err := filepath.EvalSymlinks(path)
	if err != nil && atomicfile.IsPresent(path) {
		return "", fmt.Errorf("anchorPath %s is a symbolic link without a target; name the file itself: %w", path, err)
	}
	relative, err := filepath.Rel(resolveDirectory(dataDirectory), resolveDirectory(filepath.Dir(cmp.Or(target, path))))
	if err == nil && filepath.IsLocal(relative) {
		return "", fmt.Errorf("anchorPath %s is inside the data directory, so a rollback would include it", path)
	}
	return anchorPath, nil
}

// resolveDirectory returns an absolute path, without symbolic links if directory exists.
func resolveDirectory(directory string) string {
	absolute, _ := filepath.Abs(directory)
	resolved, _ := filepath.EvalSymlinks(absolute)
	return cmp.Or(resolved, absolute)
}
