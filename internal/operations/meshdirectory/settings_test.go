package meshdirectory

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestEditedSettingIsAnErrorThatNamesTheFile(t *testing.T) {
	mesh, auditorDirectory := createSmallMesh(t), t.TempDir()
	require.NoError(t, mesh.IssueClient(GetClientDirectory(auditorDirectory), "auditor/test"))
	for directory, load := range map[string]func() error{
		GetAdminDirectory(mesh.Directory):          func() error { _, err := LoadMesh(mesh.Directory); return err },
		config.GetNodeDirectory(mesh.Directory, 0): func() error { _, err := config.Load(mesh.Directory, 0); return err },
		GetClientDirectory(auditorDirectory):       func() error { _, err := LoadReaderMesh(auditorDirectory); return err },
	} {
		path := filepath.Join(directory, config.SettingsFile)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, edit := range []struct{ before, after, expectedError string }{
			{`"replicas": 1`, `"replicas": 2`, `"replicas"`},
			{`"initialGroupCount": 2`, `"initialGroupCount": 1`, `"initialGroupCount" (1)`},
			{`"mesh": "local"`, `"mesh": "other"`, `"other"`},
			{`"replicas": 1`, `"replicas": 1, "replicas": 1`, `duplicate field "replicas"`},
			{`"replicas": 1`, `"replicas": 1, "anchorpath": "a"`, `unknown field "anchorpath"`},
		} {
			require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(original), edit.before, edit.after, 1)), 0o600))
			require.ErrorContains(t, load(), path)
			require.ErrorContains(t, load(), edit.expectedError)
		}
		require.NoError(t, os.WriteFile(path, []byte("\uFEFF"+strings.ReplaceAll(string(original), "\n", "\r\n")), 0o600))
		require.NoError(t, load())
	}
}
