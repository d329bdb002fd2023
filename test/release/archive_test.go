package release

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

var markdownLink = regexp.MustCompile(`\]\(([^)#\s]+)[^)]*\)`)

func TestEveryLinkInTheReleaseArchiveResolves(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat(getRepositoryPath(t, ".git")); err != nil {
		t.Skip(err)
	}
	directory, linkCount := t.TempDir(), 0
	runProgram(t, directory, 0, getRepositoryPath(t, "scripts/copy-release-files.sh"), directory)
	meshtest.RequireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || filepath.Ext(path) != ".md" {
			return err
		}
		content, err := os.ReadFile(path)
		for _, match := range markdownLink.FindAllStringSubmatch(string(content), -1) {
			if target := match[1]; !strings.Contains(target, "://") {
				linkCount++
				if _, err := os.Stat(filepath.Join(filepath.Dir(path), target)); err != nil {
					t.Errorf("%s links to %s, which the archive lacks", strings.TrimPrefix(path, directory), target)
				}
			}
		}
		return err
	}))
	if linkCount == 0 {
		t.Fatal("the archive has no link")
	}
	notices, err := os.ReadFile(filepath.Join(directory, "THIRD_PARTY_NOTICES.txt"))
	meshtest.RequireNoError(t, err)
	for _, fragment := range []string{"The Cytoscape Consortium", "Chris Pettitt", "github.com/spf13/cobra", "Apache License"} {
		requireContains(t, string(notices), fragment)
	}
}
