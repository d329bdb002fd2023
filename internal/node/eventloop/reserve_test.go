package eventloop

import (
	"errors"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// sharedVolumeArchive has no space while the reserve exists.
type sharedVolumeArchive struct{ reservePath string }

func (a *sharedVolumeArchive) SaveEntry(*registry.Entry) error {
	if atomicfile.IsPresent(a.reservePath) {
		return syscall.ENOSPC
	}
	return nil
}

func TestFullArchiveReleasesTheReserve(t *testing.T) {
	archive := new(sharedVolumeArchive)
	ctx, loop, mesh := startSingleNode(t, archive)
	archive.reservePath = filepath.Join(loop.Node.DataDirectory, reserveFileName)
	meshtest.WaitUntil(t, func() error {
		if !atomicfile.IsPresent(archive.reservePath) {
			return errors.New("the reserve is not allocated")
		}
		return nil
	})
	_, err := Call(ctx, loop, func(v *protocol.Verifier, done func(any, error)) {
		v.Log.ApplyUpdate(mesh.Authority.Sign(&registry.Update{Lineage: []registry.Declaration{{ID: "image"}}}), func(err error) { done(nil, err) })
	})
	meshtest.RequireNoError(t, err)
}
