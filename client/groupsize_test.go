package client_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestWrongGroupSizeIsAnErrorThatNamesTheFileAndBothValues(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee, directory := mesh.RegisterCommittee("payments"), meshdirectory.GetClientDirectory(mesh.Directory)
	path := filepath.Join(directory, "config.json")
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, replicas := range []string{"1", "3", "7"} {
		require.NoError(t, os.WriteFile(path, bytes.Replace(original, []byte(`"replicas": 5`), []byte(`"replicas": `+replicas), 1), 0o600))
		verifier, _ := meshtest.OpenClient(t, directory)
		_, err := verifier.Verify(meshtest.NewContext(t), meshtest.SignFirst(committee, 0))
		requireError(t, "Verify", err, client.ErrRejected)
		require.ErrorContains(t, err, path+`: "replicas" is `+replicas)
		require.ErrorContains(t, err, "states groups of 5")
	}
	// A stored statement of the calls above would conflict with this certificate.
	requireAcceptance(t, openWithOneSeed(t, mesh, false), meshtest.SignConflict(committee, 0))
}

func TestUnknownOrRepeatedFieldIsNamed(t *testing.T) {
	for content, expectedError := range map[string]string{
		`{"replica": 5}`:                 `unknown field "replica"`,
		`{"Replicas": 5}`:                `unknown field "Replicas"`,
		`{"replicas": 5, "replicas": 3}`: `duplicate field "replicas"`,
		`{"replicas": 5} {}`:             "line 1: invalid character",
		"{\n\"replicas\": 5,,\n}":        "line 2: invalid character",
	} {
		path := meshtest.WriteFile(t, "config.json", content)
		_, err := client.LoadConfig(filepath.Dir(path))
		require.ErrorContains(t, err, path+": "+expectedError)
	}
}
