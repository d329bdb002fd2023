package config

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

const (
	// undeclaredAnchorDirectory is in the node's directory.
	undeclaredAnchorDirectory = "anchor"
	legacyAnchorFile          = "anchor.bin"
	// formerDefaultAnchorDirectory is the anchorDirectory that the fourth release wrote unasked. It locates the anchors, and declares nothing.
	formerDefaultAnchorDirectory = "../../anchors"
)

// IsAnchorDeclared reports whether config.json states that GetAnchorDirectory is never snapshotted, backed up or restored.
func (c *Node) IsAnchorDeclared() bool {
	return c.DeclaredDirectory != "" && !c.hasFormerDefaultAnchors
}

// IsAnchorDeclaration reports whether the setting anchorDirectory is a statement of the operator.
func IsAnchorDeclaration(anchorDirectory string) bool {
	return anchorDirectory != "" && anchorDirectory != formerDefaultAnchorDirectory
}

// GetAnchorDirectory returns the directory of this node's journal and received updates. It may not exist yet.
func (c *Node) GetAnchorDirectory() string {
	if c.DeclaredDirectory == "" {
		return filepath.Join(c.getNodeDirectory(), undeclaredAnchorDirectory)
	}
	return filepath.Join(c.DeclaredDirectory, cmp.Or(c.AnchorSubdirectory, c.ID.String()))
}

// GetAnchorDirectoryFor is GetAnchorDirectory for another value of anchorDirectory in config.json.
func (c *Node) GetAnchorDirectoryFor(setting string) string {
	changed := *c
	changed.DeclaredDirectory = c.resolveSetting(setting)
	return changed.GetAnchorDirectory()
}

// GetAnchorPath returns where an earlier release kept the node's anchor.bin.
func (c *Node) GetAnchorPath() string {
	return cmp.Or(c.AnchorPath, filepath.Join(c.getNodeDirectory(), legacyAnchorFile))
}

func (c *Node) getNodeDirectory() string { return filepath.Dir(c.DataDirectory) }

// setAnchorSettings checks and resolves the paths of settings. It needs c.DataDirectory.
func (c *Node) setAnchorSettings(settings *NodeSettings) error {
	c.DeclaredDirectory, c.AnchorSubdirectory = c.resolveSetting(settings.AnchorDirectory), settings.AnchorSubdirectory
	c.AnchorPath, c.hasFormerDefaultAnchors = c.resolveSetting(settings.AnchorPath), settings.AnchorDirectory == formerDefaultAnchorDirectory
	if name := c.AnchorSubdirectory; name != "" && (name == "." || !filepath.IsLocal(name) || name != filepath.Base(name)) {
		return fmt.Errorf("anchorSubdirectory is %q, expected one path element", name)
	}
	for _, setting := range []struct{ name, path string }{{"anchorDirectory", c.GetAnchorDirectory()}, {"anchorPath", c.GetAnchorPath()}} {
		target, err := resolveLinks(setting.path)
		if err != nil {
			return fmt.Errorf("%s: %w", setting.name, err)
		}
		// The store reports an unusable data directory.
		dataDirectory, _ := resolveLinks(c.DataDirectory)
		if relative, err := filepath.Rel(dataDirectory, target); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("%s %s is inside the data directory, so a rollback would include it", setting.name, setting.path)
		}
	}
	return nil
}

// resolveSetting starts a relative path at the node's directory. An empty path stays empty.
func (c *Node) resolveSetting(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(c.getNodeDirectory(), path)
}

// resolveLinks returns the absolute form of path, in which the part that exists has no symbolic links.
func resolveLinks(path string) (string, error) {
	absolute, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	resolved, err := filepath.EvalSymlinks(absolute)
	if err == nil {
		return resolved, nil
	}
	if errors.Is(err, syscall.ENOTDIR) {
		return "", fmt.Errorf("%s: %w", path, err)
	}
	if _, linkErr := os.Readlink(absolute); linkErr == nil {
		return "", fmt.Errorf("%s is a symbolic link without a target: %w", path, err)
	}
	parent, err := resolveLinks(filepath.Dir(absolute))
	return filepath.Join(parent, filepath.Base(absolute)), err
}
