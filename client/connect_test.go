package client_test

import (
	"crypto/tls"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestNewClientConnectsToEveryOwnerBeforeItsFirstCall(t *testing.T) {
	t.Parallel()
	const nodeCount = 5
	mesh := meshtest.StartMesh(t, nodeCount)
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	var handshakeCount atomic.Int32
	config.Endpoints = config.Endpoints[:1]
	config.TLS.VerifyConnection = func(tls.ConnectionState) error {
		handshakeCount.Add(1)
		return nil
	}
	created, err := client.New(config)
	meshtest.RequireNoError(t, err)
	defer created.Close()
	meshtest.WaitUntil(t, func() error {
		if count, expected := handshakeCount.Load(), int32(1+nodeCount); count != expected {
			return fmt.Errorf("the client made %d handshakes, expected %d: one with its seed and one with each owner", count, expected)
		}
		return nil
	})
}
