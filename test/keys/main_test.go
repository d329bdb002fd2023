// Package keys tests the procedures of docs/operations.md on meshes of real processes.
package keys

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const (
	exitSuccess = iota
	exitNegative
	exitError
)

func TestMain(m *testing.M) { meshtest.Main(m) }

// load has a client in each mode, which never restarts and verifies one certificate after another.
// The client with direct votes also checks receipts.
type load struct {
	t              *testing.T
	acceptedCounts [2]atomic.Int64
	group          *errgroup.Group
	ctx            context.Context
	isStopping     atomic.Bool
}

func startLoad(t *testing.T, mesh *meshtest.Mesh) *load {
	l := &load{t: t}
	l.group, l.ctx = errgroup.WithContext(context.Background()) // The test's context ends before the cleanup.
	for index := range l.acceptedCounts {
		committee := mesh.RegisterCommittee(fmt.Sprint("load-", index))
		config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
		meshtest.RequireNoError(t, err)
		config.Coordinated, config.ObserveCall = index == 1, meshtest.ForbidSecondAcceptances(t)
		verifier, err := client.New(config)
		meshtest.RequireNoError(t, err)
		verify := verifier.VerifyWithReceipt
		if config.Coordinated {
			verify = verifier.Verify
		}
		l.group.Go(func() error {
			defer verifier.Close()
			for round := uint64(0); !l.isStopping.Load(); round++ {
				result, err := verify(l.ctx, meshtest.SignFirst(committee, round))
				if err != nil || result.Verdict != certificate.VerdictAccept {
					return fmt.Errorf("client %d, round %d: result is %+v and error is %v, expected an acceptance", index, round, result, err) //nolint:errorlint // err may be nil.
				}
				l.acceptedCounts[index].Add(1)
			}
			return nil
		})
	}
	t.Cleanup(l.stop)
	l.waitForProgress()
	return l
}

// waitForProgress returns once each client has had several more acceptances.
func (l *load) waitForProgress() {
	l.t.Helper()
	for index := range l.acceptedCounts {
		expected := l.acceptedCounts[index].Load() + 20
		meshtest.WaitUntil(l.t, func() error {
			if l.ctx.Err() != nil {
				l.t.Fatal(l.group.Wait())
			}
			if actual := l.acceptedCounts[index].Load(); actual < expected {
				return fmt.Errorf("client %d has %d acceptances, expected %d", index, actual, expected)
			}
			return nil
		})
	}
}

func (l *load) stop() {
	if isStopped := l.isStopping.Swap(true); !isStopped && !l.t.Failed() {
		meshtest.RequireNoError(l.t, l.group.Wait())
	}
}

// copyAdminDirectory returns a mesh directory that has only a copy of the mesh's admin directory.
func copyAdminDirectory(t *testing.T, mesh *meshtest.Mesh) string {
	directory := t.TempDir()
	meshtest.RequireNoError(t, os.CopyFS(meshdirectory.GetAdminDirectory(directory), os.DirFS(meshdirectory.GetAdminDirectory(mesh.Directory))))
	return directory
}

func getAdminPath(mesh *meshtest.Mesh, name string) string {
	return filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), name)
}

func readFile(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	return content
}

func writeFile(t *testing.T, path string, content []byte) {
	t.Helper()
	meshtest.RequireNoError(t, os.WriteFile(path, content, 0o600))
}
