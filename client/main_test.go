package client_test

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestMain(m *testing.M) { meshtest.Main(m) }

// startExampleMesh runs one verifier in this process, because an example has no
// testing.TB to pass to package meshtest.
func startExampleMesh() (clientDirectory string, signerKeys []ed25519.PrivateKey, stop func()) {
	directory, err := os.MkdirTemp("", "qcmesh-")
	panicOnError(err)
	ports, err := supervisor.ReservePorts(1)
	panicOnError(err)
	panicOnError(meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 1, Replicas: 1, BasePort: ports.BasePort}))
	config, err := config.Load(directory, 0)
	panicOnError(err)
	ctx, cancel := context.WithCancel(context.Background())
	exited := make(chan error, 1)
	go func() { exited <- node.Run(ctx, config, slog.New(slog.DiscardHandler)) }()

	authority, err := admin.Open(directory)
	panicOnError(err)
	defer authority.Close()
	committee := demo.NewCommittee(meshdirectory.DefaultMesh, "example")
	_, err = authority.Apply(ctx, committee.BuildUpdate())
	panicOnError(err)
	return meshdirectory.GetClientDirectory(directory), committee.Keys[:], func() {
		defer ports.Release()
		cancel()
		panicOnError(errors.Join(<-exited, os.RemoveAll(directory)))
	}
}

func panicOnError(err error) {
	if err != nil {
		panic(err)
	}
}
