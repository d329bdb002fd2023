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
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	nodeprocess "github.com/wilhaven/qcmesh/internal/node"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/aio"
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
	config.Listen, net.DefaultResolver = settings.Listen, newFixedResolver(settings.ProxyAddress)
	return nodeprocess.RunWithFileSystem(ctx, config, logger, faultyFS{markerDirectory: directory})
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
	return faultyFile{file, f}, nil
}

func (f faultyFS) OpenDirect(path string, completed aio.Event) (storage.DirectFile, error) {
	buffered, err := f.OSFS.Open(path)
	if err != nil {
		return nil, err
	}
	direct, err := f.OSFS.OpenDirect(path, completed)
	if err != nil {
		return nil, errors.Join(err, buffered.Close())
	}
	return faultyDirectFile{direct, faultyFile{buffered, f}}, nil
}

func (f faultyFS) hasMarker(name string) bool {
	_, err := os.Stat(filepath.Join(f.markerDirectory, name))
	return err == nil
}

type faultyFile struct {
	storage.File
	fileSystem faultyFS
}

// injectWriteFault waits before the write, so a kill on a slow disk loses the write, as a
// power loss would. A slow Sync would leave it in the page cache.
func (f faultyFile) injectWriteFault(data []byte, offset int64) (writtenCount int, err error) {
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
	return 0, nil
}

func (f faultyFile) injectSyncFault() error {
	if f.fileSystem.hasMarker(failingSyncMarker) {
		return syscall.EIO
	}
	return nil
}

func (f faultyFile) WriteAt(data []byte, offset int64) (int, error) {
	if count, err := f.injectWriteFault(data, offset); err != nil {
		return count, err
	}
	return f.File.WriteAt(data, offset)
}

func (f faultyFile) Sync() error {
	if err := f.injectSyncFault(); err != nil {
		return err
	}
	return f.File.Sync()
}

// faultyDirectFile injects faults around the production submission and completion of a write.
type faultyDirectFile struct {
	storage.DirectFile
	// buffered is a second handle on the file, which can tear a write within a sector.
	buffered faultyFile
}

// SubmitWrite drops half of the writes that fail. Recovery must tolerate one that reached
// the disk, and only a lost one exposes an acknowledgement despite the error.
func (f faultyDirectFile) SubmitWrite(data []byte, offset int64) error {
	if _, err := f.buffered.injectWriteFault(data, offset); err != nil {
		return err
	}
	if err := f.buffered.injectSyncFault(); err != nil && rand.N(2) == 0 {
		return err
	}
	return f.DirectFile.SubmitWrite(data, offset)
}

func (f faultyDirectFile) TakeResult() (int, error) {
	count, err := f.DirectFile.TakeResult()
	return count, errors.Join(err, f.buffered.injectSyncFault())
}

func (f faultyDirectFile) Close() error { return errors.Join(f.DirectFile.Close(), f.buffered.Close()) }
