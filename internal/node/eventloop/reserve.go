package eventloop

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

const (
	// reserveFileName has no content. It occupies the space that a start and a prune need on a full disk.
	reserveFileName = "RESERVE"
	// The reserve has minReserveBytes for a start, and as much as the store up to one segment for a prune.
	minReserveBytes = 2 << 20
	// reserveStepBytes is the unit in which the reserve grows.
	reserveStepBytes     = 1 << 20
	reserveCheckInterval = 2 * time.Second
)

// spaceReserve keeps room for pruning. A node that has had to release it takes no records until it can allocate it again.
type spaceReserve struct {
	// mutex serializes the changes of the file.
	mutex      sync.Mutex
	isDiskFull atomic.Bool
	isChecking atomic.Bool
	// nextCheck belongs to the loop.
	nextCheck time.Time
}

// ReleaseReserve frees the reserved space in dataDirectory if cause is a full disk.
func ReleaseReserve(dataDirectory string, cause error) error {
	if !errors.Is(cause, syscall.ENOSPC) && !errors.Is(cause, syscall.EDQUOT) {
		return nil
	}
	return removeReserve(dataDirectory)
}

func removeReserve(dataDirectory string) error {
	if err := os.Remove(filepath.Join(dataDirectory, reserveFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// releaseReserve is ReleaseReserve for a loop that runs. It may wait for the disk.
func (l *Loop) releaseReserve(cause error) {
	l.reserve.mutex.Lock()
	defer l.reserve.mutex.Unlock()
	if err := ReleaseReserve(l.Node.DataDirectory, cause); err != nil {
		l.Logger.Error("cannot release the reserved disk space", "error", err)
	}
}

// reserveReleasingArchive frees the reserve when the loop's archive finds the disk full. By default
// both share a volume, and no prune is chosen until a majority has archived it.
type reserveReleasingArchive struct{ loop *Loop }

func (a reserveReleasingArchive) SaveEntry(entry *registry.Entry) error {
	err := a.loop.Archive.SaveEntry(entry)
	if err != nil {
		a.loop.releaseReserve(err)
	}
	return err
}

// checkReserveIfDue runs resizeReserve off the loop, and tells the verifier of the last result.
func (l *Loop) checkReserveIfDue() {
	r, v, store := &l.reserve, l.verifier, l.store
	v.IsDiskFull = r.isDiskFull.Load()
	if v.Err() != nil || !v.IsDue(r.nextCheck) || r.isChecking.Swap(true) {
		return
	}
	r.nextCheck = v.Now.Add(reserveCheckInterval)
	l.diskWork.Go(func() {
		l.resizeReserve(store)
		r.isChecking.Store(false)
	})
}

// resizeReserve allocates the reserve that store needs, if there is room. It may wait for the disk.
func (l *Loop) resizeReserve(store *committingStore) {
	r, path := &l.reserve, filepath.Join(l.Node.DataDirectory, reserveFileName)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	freeBytes, err := l.FileSystem.GetFreeBytes(l.Node.DataDirectory)
	if err != nil {
		return // The store reports a directory that is gone.
	}
	var size int64
	if stat := new(unix.Stat_t); unix.Stat(path, stat) == nil {
		size = min(stat.Size, stat.Blocks*unix.S_BLKSIZE) // A copy of the file may be sparse.
	}
	stats := store.GetStats()
	target := minReserveBytes + int64(min(stats.DiskBytes, stats.SegmentBytes))/reserveStepBytes*reserveStepBytes
	// As much must remain free, or the reserve would be taken back from the prune that needs it.
	hasRoom := size >= target || freeBytes >= uint64(2*target-size)
	if size > target {
		_ = os.Truncate(path, target) // After an error the reserve is only larger.
	}
	if size < target && hasRoom {
		err := allocateFile(path, target)
		hasRoom = !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EDQUOT)
		if err != nil && size == 0 {
			_ = os.Remove(path) // A part of the reserve would count as a sign of room.
		}
	}
	if isFull := size == 0 && !hasRoom; r.isDiskFull.Swap(isFull) != isFull && isFull {
		l.Logger.Error("the disk is full; storing no records until a prune or an operator frees space", "freeBytes", freeBytes)
	}
}

func allocateFile(path string, size int64) error {
	file, err := fileowner.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, size), file.Close())
}
