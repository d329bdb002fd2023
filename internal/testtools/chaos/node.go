package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	nodeprocess "github.com/wilhaven/qcmesh/internal/node"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/committhread"
)

// NodeCommand is the subcommand that must call RunNode with its only argument.
const NodeCommand = "chaos-node"

// The files of a machine's directory. A disk fault lasts while its marker exists.
const (
	settingsFile      = "settings.json"
	slowDiskMarker    = "slow-disk"
	stalledDiskMarker = "stalled-disk"
	fullDiskMarker    = "full-disk"
	failingSyncMarker = "failing-sync"
)

const maxDiskDelay = 150 * time.Millisecond

// machineSettings is what a node's process needs besides its directory.
type machineSettings struct {
	ID topology.NodeID
	// Listen replaces the configured bind addresses.
	Listen topology.Address
	// ProxyAddress is the address of meshHost on this machine.
	ProxyAddress netip.Addr
}

// RunNode runs the production server on the machine in directory: behind proxies,
// and on a file system that obeys the fault markers.
func RunNode(ctx context.Context, directory string, logger *slog.Logger) error {
	content, err := os.ReadFile(filepath.Join(directory, settingsFile))
	if err != nil {
		return err
	}
	var settings machineSettings
	if err := json.Unmarshal(content, &settings); err != nil {
		return err
	}
	config, err := config.Load(directory, settings.ID)
	if err != nil {
		return err
	}
	if config.IsAnchorDeclared() { // All machines share one file system, and each needs a directory of its own.
		config.DeclaredDirectory, config.AnchorSubdirectory = filepath.Split(getAnchorDirectory(directory, settings.ID))
	}
	config.Listen, net.DefaultResolver = settings.Listen, newFixedResolver(settings.ProxyAddress)
	return nodeprocess.RunWithFileSystem(ctx, config, logger, faultyFS{markerDirectory: directory})
}

// getAnchorDirectory returns a machine's anchor directory. RunNode gives a declared one the path of an undeclared one.
func getAnchorDirectory(machineDirectory string, id topology.NodeID) string {
	return (&config.Node{DataDirectory: config.GetDataDirectory(machineDirectory, id)}).GetAnchorDirectory()
}

type faultyFS struct {
	storage.OSFS
	markerDirectory string
}

func (f faultyFS) Create(path string) (storage.File, error) { return f.wrapFile(f.OSFS.Create(path)) }
func (f faultyFS) Open(path string) (storage.File, error)   { return f.wrapFile(f.OSFS.Open(path)) }

func (f faultyFS) wrapFile(file storage.File, err error) (storage.File, error) {
	if err != nil {
		return nil, err
	}
	return faultyFile{file, file, f}, nil
}

func (f faultyFS) OpenDirect(path string) (storage.WritableFile, error) {
	file, err := f.OSFS.Open(path)
	if err != nil {
		return nil, err
	}
	direct, err := f.OSFS.OpenDirect(path)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &faultyDirectFile{faultyFile: faultyFile{file, direct, f}, CommitThread: direct.(storage.CommitThread)}, nil
}

type faultyDirectFile struct {
	faultyFile
	storage.CommitThread
	// isFailing means that the request in flight must report a failed write.
	isFailing bool
}

// Start makes the thread skip its write during a fault. The store then repeats it through WriteAt and Sync.
// A failing sync is instead the thread's own result, and as in Sync, half of those batches are written.
func (f *faultyDirectFile) Start(request *committhread.Request) {
	f.isFailing = f.fileSystem.hasMarker(failingSyncMarker)
	if f.isFailing && rand.N(2) == 0 || slices.ContainsFunc([]string{slowDiskMarker, stalledDiskMarker, fullDiskMarker}, f.fileSystem.hasMarker) {
		request.ModificationTime = -1
	}
	f.CommitThread.Start(request)
}

func (f *faultyDirectFile) TakeResult() (committhread.Result, bool) {
	result, isDone := f.CommitThread.TakeResult()
	return f.injectFailure(result), isDone
}

func (f *faultyDirectFile) WaitForResult() committhread.Result {
	return f.injectFailure(f.CommitThread.WaitForResult())
}

func (f *faultyDirectFile) injectFailure(result committhread.Result) committhread.Result {
	if f.isFailing {
		return committhread.Result{Outcome: committhread.Failed, Errno: syscall.EIO}
	}
	return result
}

// Sync writes half of the batches that fail. Recovery must tolerate a batch that was
// written, and only a lost one exposes an acknowledgement despite the error.
func (f *faultyDirectFile) Sync() error {
	if !f.fileSystem.hasMarker(failingSyncMarker) {
		return f.writer.Sync()
	}
	if rand.N(2) == 0 {
		return errors.Join(syscall.EIO, f.writer.Sync())
	}
	return syscall.EIO
}

func (f *faultyDirectFile) Close() error { return errors.Join(f.writer.Close(), f.File.Close()) }

func (f faultyFS) hasMarker(name string) bool {
	_, err := os.Stat(filepath.Join(f.markerDirectory, name))
	return err == nil
}

type faultyFile struct {
	storage.File
	// writer is File, or a direct handle on the same file. A torn write always uses File.
	writer     storage.WritableFile
	fileSystem faultyFS
}

// WriteAt waits before it writes, so a kill on a slow disk loses the write, as a
// power loss would. A slow Sync would leave it in the page cache.
func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.fileSystem.hasMarker(slowDiskMarker) {
		time.Sleep(rand.N(maxDiskDelay))
	}
	for f.fileSystem.hasMarker(stalledDiskMarker) {
		time.Sleep(tickInterval)
	}
	if f.fileSystem.hasMarker(fullDiskMarker) {
		count, _ := f.File.WriteAt(data[:len(data)/2], offset)
		return count, syscall.ENOSPC
	}
	return f.writer.WriteAt(data, offset)
}

func (f faultyFile) Sync() error {
	if f.fileSystem.hasMarker(failingSyncMarker) {
		return syscall.EIO
	}
	return f.writer.Sync()
}
