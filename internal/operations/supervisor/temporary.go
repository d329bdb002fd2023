package supervisor

import (
	"context"
	"errors"
	"os"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// TemporaryMesh is a running mesh in a temporary directory, on reserved ports.
type TemporaryMesh struct {
	Supervisor
	ports *PortRange
}

// StartTemporaryMesh creates a mesh in a new subdirectory of options.Directory
// (default os.TempDir), starts it and waits until it is ready. It chooses the
// base port itself. The caller must call Close.
func StartTemporaryMesh(ctx context.Context, executable string, options meshdirectory.Options) (*TemporaryMesh, error) {
	ports, err := ReservePorts(options.NodeCount)
	if err != nil {
		return nil, err
	}
	mesh := &TemporaryMesh{Supervisor: Supervisor{Executable: executable}, ports: ports}
	if err := mesh.initAndStart(ctx, options); err != nil {
		return nil, errors.Join(err, mesh.Close())
	}
	return mesh, nil
}

func (m *TemporaryMesh) initAndStart(ctx context.Context, options meshdirectory.Options) (err error) {
	m.Directory, err = os.MkdirTemp(options.Directory, "qcmesh-")
	if err != nil {
		return err
	}
	options.Directory, options.BasePort = m.Directory, m.ports.BasePort
	if err := meshdirectory.Init(options); err != nil {
		return err
	}
	if err := m.StartAll(""); err != nil {
		return err
	}
	return m.WaitUntilReady(ctx)
}

// Close stops the nodes, releases the ports and deletes the directory.
func (m *TemporaryMesh) Close() error {
	m.StopAll()
	m.ports.Release()
	return os.RemoveAll(m.Directory)
}
