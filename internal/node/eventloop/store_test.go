package eventloop

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
	"github.com/wilhaven/qcmesh/internal/signature/batch"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/aio"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// synchronousFS reports a failed io_setup.
type synchronousFS struct{ storage.OSFS }

type synchronousFile struct{ storage.DirectFile }

func (f synchronousFS) OpenDirect(path string, completed aio.Event) (storage.DirectFile, error) {
	file, err := f.OSFS.OpenDirect(path, completed)
	return synchronousFile{file}, err
}

func (synchronousFile) GetFallbackReason() error {
	return os.NewSyscallError("io_setup", syscall.EAGAIN)
}

func TestFailedIOSetupIsLogged(t *testing.T) {
	var log bytes.Buffer
	loop := Loop{Config: Config{Node: &config.Node{DataDirectory: t.TempDir()}, FileSystem: synchronousFS{}, Logger: slog.New(slog.NewTextHandler(&log, nil))}}
	store, err := loop.openStore()
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, store.Close())
	if !strings.Contains(log.String(), "io_setup") {
		t.Errorf("log is %q, expected a warning about io_setup", &log)
	}
}

func TestUnsavedAuthorityGenerationStopsTheVerifierUntilItIsSaved(t *testing.T) {
	t.Parallel()
	loop := startTestLoop(t, Config{Intake: intake.Config{Signatures: batch.NewVerifier(1 << 20), WorkerCount: 1}})
	path := filepath.Join(filepath.Dir(loop.Node.DataDirectory), "received-address-book.bin")
	meshtest.RequireNoError(t, os.Mkdir(path, 0o700)) // A file cannot replace it.
	loop.post(func() { loop.isAddressBookUnsaved = true })
	for hasFailed := false; !hasFailed; {
		var err error
		hasFailed, err = Call(loop.ctx, loop.Loop, func(v *protocol.Verifier, done func(bool, error)) { done(v.Err() != nil, nil) })
		meshtest.RequireNoError(t, err)
	}
	meshtest.RequireNoError(t, os.Remove(path))
	loop.waitUntilServing()
	saved, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "saved address book", saved, loop.Node.SignedAddressBook)
}
