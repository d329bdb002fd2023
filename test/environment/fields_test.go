package environment_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// setField changes the field at a dotted path of a JSON file, and returns a function that undoes that.
func setField(t *testing.T, path, field string, value any) (undo func()) {
	original, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	var root map[string]any
	meshtest.RequireNoError(t, json.Unmarshal(original, &root))
	if parent, name, isNested := strings.Cut(field, "."); isNested {
		root[parent].(map[string]any)[name] = value
	} else {
		root[field] = value
	}
	changed, err := json.Marshal(root)
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, os.WriteFile(path, changed, 0o600))
	return func() { meshtest.RequireNoError(t, os.WriteFile(path, original, 0o600)) }
}

func TestErrorNamesTheFileAndTheField(t *testing.T) {
	t.Parallel()
	mesh, auditor := meshtest.StartMesh(t, 6), t.TempDir()
	mesh.RegisterCommittee("eur")
	mesh.RunCommand(0, "identity", "issue", "auditor/risk", "--output", filepath.Join(auditor, "client"))
	mesh.StopNodes(5)
	for _, test := range []struct {
		subdirectory, field string
		value               any
		expected            string
	}{
		{"client", "genesis.mesh", "Local", `is "Local", but the nodes have "local"`},
		{"client", "genesis.initialGroupCount", 2, `"initialGroupCount"`},
		{"client", "genesis.authorityPublicKey", "x", `field "genesis.authorityPublicKey"`},
		{"client", "replicas", 5, `is 5, but the nodes have 6`},
		{"client", "endpoints", []string{}, "endpoints is empty"},
		{"admin", "initialGroupCount", 2, `"initialGroupCount"`},
		{"admin", "fingerprintKey", "abc!", `field "fingerprintKey": illegal base64`},
		{"nodes/node-5", "listen.peer", "127.0.0.1:70000", `listen.peer is "127.0.0.1:70000"`},
		{"nodes/node-5", "initialGroupCount", 2, `"initialGroupCount"`},
	} {
		directory, command := mesh.Directory, []string{"committee"}
		switch test.subdirectory {
		case "client":
			directory = auditor
		case "nodes/node-5":
			command = []string{"node", "--id=node-5"}
		}
		undo := setField(t, filepath.Join(directory, test.subdirectory, "config.json"), test.field, test.value)
		meshtest.RunCommand(t, exitError, append(command, "--directory", directory)...).RequireText("config.json", test.expected)
		undo()
	}
}
