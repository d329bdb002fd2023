package eventloop

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/intake"
	"github.com/wilhaven/qcmesh/internal/signature/batch"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/aio"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// freezableFS blocks direct writes and the opening of a store while freeze is locked.
type freezableFS struct {
	storage.OSFS
	freeze  sync.Mutex
	blocked chan struct{} // Receives a value for each blocked call.
}

func (f *freezableFS) waitUntilThawed() {
	if !f.freeze.TryLock() {
		f.blocked <- struct{}{}
		f.freeze.Lock()
	}
	f.freeze.Unlock()
}

func (f *freezableFS) LockDirectory(directory string) (io.Closer, error) {
	f.waitUntilThawed()
	return f.OSFS.LockDirectory(directory)
}

func (f *freezableFS) OpenDirect(path string, completed aio.Event) (storage.DirectFile, error) {
	file, err := f.OSFS.OpenDirect(path, completed)
	return freezableFile{file, f}, err
}

type freezableFile struct {
	storage.DirectFile
	fileSystem *freezableFS
}

func (f freezableFile) SubmitWrite(data []byte, offset int64) error {
	f.fileSystem.waitUntilThawed()
	return f.DirectFile.SubmitWrite(data, offset)
}

func TestLoopAnswersWhileTheFileSystemBlocks(t *testing.T) {
	t.Parallel()
	fileSystem := &freezableFS{blocked: make(chan struct{}, 1)}
	loop := startTestLoop(t, Config{FileSystem: fileSystem, Intake: intake.Config{Signatures: batch.NewVerifier(1 << 20), WorkerCount: 1}})

	fileSystem.freeze.Lock()
	verdict := loop.getVerdict(1)
	<-fileSystem.blocked
	fileSystem.freeze.Unlock()
	meshtest.RequireEqual(t, "verdict during a blocked commit", verdict, certificate.VerdictHold)
	meshtest.RequireEqual(t, "verdict after it", loop.getVerdict(1), certificate.VerdictAccept)

	fileSystem.freeze.Lock()
	loop.post(func() { loop.verifier.Fail(syscall.EIO) })
	<-fileSystem.blocked
	err := loop.waitForPass(loop.ctx)
	fileSystem.freeze.Unlock()
	meshtest.RequireNoError(t, err)
	loop.waitUntilServing()
	meshtest.RequireEqual(t, "verdict after a blocked restart", loop.getVerdict(2), certificate.VerdictAccept)
}

// loadBlockingFS blocks the first read after a store has opened, if freeze is locked.
type loadBlockingFS struct {
	freezableFS
	hasOpened atomic.Bool
}

func (f *loadBlockingFS) LockDirectory(directory string) (io.Closer, error) {
	f.hasOpened.Store(false)
	return f.OSFS.LockDirectory(directory)
}

func (f *loadBlockingFS) OpenDirect(path string, completed aio.Event) (storage.DirectFile, error) {
	f.hasOpened.Store(true)
	return f.OSFS.OpenDirect(path, completed)
}

func (f *loadBlockingFS) Open(path string) (storage.File, error) {
	file, err := f.OSFS.Open(path)
	return loadBlockingFile{file, f}, err
}

type loadBlockingFile struct {
	storage.File
	fileSystem *loadBlockingFS
}

func (f loadBlockingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if f.fileSystem.hasOpened.Swap(false) {
		f.fileSystem.waitUntilThawed()
	}
	return f.File.ReadAt(buffer, offset)
}

func TestLoopAnswersWhileTheNextVerifierLoads(t *testing.T) {
	t.Parallel()
	fileSystem := &loadBlockingFS{freezableFS: freezableFS{blocked: make(chan struct{}, 1)}}
	loop := startTestLoop(t, Config{FileSystem: fileSystem, Intake: intake.Config{Signatures: batch.NewVerifier(1 << 20), WorkerCount: 1}})

	fileSystem.hasOpened.Store(false)
	fileSystem.freeze.Lock()
	loop.post(func() { loop.verifier.Fail(syscall.EIO) })
	select {
	case <-fileSystem.blocked:
	case <-loop.ctx.Done():
	}
	err := loop.waitForPass(loop.ctx)
	fileSystem.freeze.Unlock()
	meshtest.RequireNoError(t, err)
	loop.waitUntilServing()
	meshtest.RequireEqual(t, "verdict after a blocked load", loop.getVerdict(1), certificate.VerdictAccept)
}

func TestCloseReleasesAStoreThatWaitsForOpenRequests(t *testing.T) {
	t.Parallel()
	loop := startTestLoop(t, Config{Intake: intake.Config{Signatures: batch.NewVerifier(1 << 20), WorkerCount: 1}})
	loop.post(func() {
		loop.verifier.Coordinator.Verify(&intake.Request{Certificate: *meshtest.SignFirst(loop.committee, 1), Responder: make(verdictChannel, 1)})
		loop.verifier.Fail(storage.ErrCorrupt)
	})
	for isDetached := false; !isDetached; {
		var err error
		isDetached, err = Call(loop.ctx, loop.Loop, func(_ *protocol.Verifier, done func(bool, error)) { done(loop.store.isDetached, nil) })
		meshtest.RequireNoError(t, err)
	}
	loop.stopLoop()
	store, err := storage.Open(loop.Node.DataDirectory, storage.Options{})
	meshtest.RequireNoError(t, err)
	meshtest.RequireNoError(t, store.Close())
}

// testLoop is a running mesh of one node. It has no peers, so it opens no connection.
type testLoop struct {
	*Loop
	t         *testing.T
	ctx       context.Context
	committee *demo.Committee
	stopLoop  func()
}

func startTestLoop(t *testing.T, loopConfig Config) *testLoop {
	directory := t.TempDir()
	meshtest.RequireNoError(t, meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 1, Replicas: 1, Mesh: meshdirectory.DefaultMesh, BasePort: 7000}))
	mesh, err := meshdirectory.LoadMesh(directory)
	meshtest.RequireNoError(t, err)
	loopConfig.Node, err = config.Load(directory, 0)
	meshtest.RequireNoError(t, err)
	loopConfig.Logger = slog.New(slog.DiscardHandler)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	l := &testLoop{t: t, ctx: ctx, committee: demo.NewCommittee(meshdirectory.DefaultMesh, "eur")}
	l.Loop, err = New(ctx, loopConfig)
	meshtest.RequireNoError(t, err)
	stopped := make(chan error)
	go func() { stopped <- l.Run(ctx) }()
	l.stopLoop = sync.OnceFunc(func() {
		cancel()
		meshtest.RequireNoError(t, <-stopped)
		l.Close()
	})
	t.Cleanup(l.stopLoop)

	l.waitUntilServing()
	_, err = Call(ctx, l.Loop, func(v *protocol.Verifier, done func(any, error)) {
		v.Log.ApplyUpdate(mesh.Authority.Sign(l.committee.BuildUpdate()), func(err error) { done(nil, err) })
	})
	meshtest.RequireNoError(t, err)
	return l
}

func (l *testLoop) waitUntilServing() {
	for {
		isServing, err := Call(l.ctx, l.Loop, func(v *protocol.Verifier, done func(bool, error)) { done(v.Replica.IsServing(), nil) })
		if meshtest.RequireNoError(l.t, err); isServing {
			return
		}
	}
}

// getVerdict returns zero if the loop does not answer.
func (l *testLoop) getVerdict(round uint64) certificate.Verdict {
	verdicts := make(verdictChannel, 1)
	l.Verify(&intake.Request{Certificate: *meshtest.SignFirst(l.committee, round), Responder: verdicts})
	select {
	case verdict := <-verdicts:
		return verdict
	case <-l.ctx.Done():
		return 0
	}
}
