package client_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// No node knows of the revocations, and each client has open connections.
func TestRunningClientsApplyANewRevocationFile(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 6), filepath.Join(t.TempDir(), "client")
	signed := meshtest.SignFirst(mesh.RegisterCommittee("eur"), 1)
	require.NoError(t, meshdirectory.ReplaceDirectory(directory, meshdirectory.GetClientDirectory(mesh.Directory)))
	config, err := client.LoadConfig(directory)
	require.NoError(t, err)
	uninformed, _ := mesh.OpenClient()
	clients := map[string]*client.Client{"WithIdentity": uninformed.WithIdentity(config.TLS)}
	for name, config := range map[string]client.Config{"loaded": config, "coordinated": {Endpoints: config.Endpoints, TLS: config.TLS, Coordinated: true}} {
		clients[name], err = client.New(config)
		require.NoError(t, err)
	}
	fetchStatus := func(verifier *client.Client) error {
		_, err := verifier.Service(config.Endpoints[0]).GetStatus(meshtest.NewContext(t), new(qcmeshv1.GetStatusRequest))
		return err
	}
	for _, verifier := range clients {
		defer verifier.Close()
		requireAcceptance(t, verifier, signed)
		require.NoError(t, fetchStatus(verifier))
	}

	content := `{"formatVersion": 1, "minKeyGenerations": {"node-0": 7, "node-1": 7, "node-2": 7, "node-3": 7, "node-4": 7, "node-5": 7}}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, credentials.RevokedNodesFile), []byte(content), 0o600))
	for name, verifier := range clients {
		meshtest.WaitUntil(t, func() error {
			if fetchStatus(verifier) == nil {
				return errors.New(name + ": a revoked node answers GetStatus")
			}
			return nil
		})
		isAccepted := make(chan bool, 1)
		deadline, _ := meshtest.NewContext(t).Deadline()
		verifier.SubmitOnce(signed, deadline, func(result *certificate.Result, err error) {
			isAccepted <- err == nil && result.Verdict == certificate.VerdictAccept
		})
		require.Equal(t, name+": acceptance by revoked nodes", <-isAccepted, false)
	}
}
