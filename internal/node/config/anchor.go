package config

import (
	"cmp"
	"fmt"
	"path/filepath"
)

const anchorFile = "anchor.bin"

// GetAnchorPath returns the path of the node's anchor, which by default is beside its data directory.
func (c *Node) GetAnchorPath() string {
	return cmp.Or(c.AnchorPath, filepath.Join(filepath.Dir(c.DataDirectory), anchorFile))
}

// resolveAnchorPath checks the anchorPath of a node's config.json, which may be empty.
func resolveAnchorPath(nodeDirectory, dataDirectory, anchorPath string) (string, error) {
	if anchorPath == "" {
		return "", nil
	}
	if !filepath.IsAbs(anchorPath) {
		anchorPath = filepath.Join(nodeDirectory, anchorPath)
	}
	relative, err := filepath.Rel(resolveDirectory(dataDirectory), resolveDirectory(filepath.Dir(anchorPath)))
	if err == nil && filepath.IsLocal(relative) {
		return "", fmt.Errorf("anchorPath %s is inside the data directory, so a rollback would include it", anchorPath)
	}
	return anchorPath, nil
}

// resolveDirectory returns an absolute path, without symbolic links if directory exists.
func resolveDirectory(directory string) string {
	absolute, _ := filepath.Abs(directory)
	resolved, _ := filepath.EvalSymlinks(absolute)
	return cmp.Or(resolved, absolute)
}
