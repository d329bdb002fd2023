package anchor

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/storage/committhread"
)

const (
	// counterFileName has the format's version. The dot excludes the file from a move of the anchor directory.
	counterFileName = ".commit-count-v1"
	counterFileSize = 8
)

// CommitCounter counts a store's commits both in memory and in a mapped file beside the journal. A process that
// is resumed from a checkpoint of its memory, as a container can be, finds a higher count in the file.
// No commit syncs the file, because no process outlasts the page cache.
// The zero value is closed and gives no signal. All methods are safe for concurrent use.
type CommitCounter struct {
	// mutex is not held during a write, so that a stalled disk does not block CountSignals.
	mutex       sync.Mutex
	file        *os.File
	descriptor  int
	mapping     []byte
	commitCount uint64
	signalCount uint64
}

// Open creates the file in directory if it is missing. The caller must hold the lock of directory.
func (c *CommitCounter) Open(directory string) error {
	file, err := fileowner.OpenFile(filepath.Join(directory, counterFileName), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	content := make([]byte, counterFileSize)
	if _, err := file.ReadAt(content, 0); err != nil {
		// The time exceeds any count that the file has lost. The truncation frees an unreadable sector.
		binary.NativeEndian.PutUint64(content, encodeCount(uint64(time.Now().UnixNano())))
		if err := file.Truncate(0); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	// After the syncs, the file needs no free space at a start that follows a power loss.
	_, err = file.WriteAt(content, 0)
	if err = errors.Join(err, file.Sync(), atomicfile.SyncDirectory(directory)); err != nil {
		return errors.Join(err, file.Close())
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, counterFileSize, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return errors.Join(os.NewSyscallError("mmap", err), file.Close())
	}
	_ = unix.Mlock(mapping) // If RLIMIT_MEMLOCK forbids it, a read after an eviction waits for the page.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.file, c.descriptor, c.mapping, c.commitCount = file, int(file.Fd()), mapping, decodeCount(content)
	return nil
}

// RecordCommit must precede the acknowledgements of a commit. It may block, and takes one caller at a time.
func (c *CommitCounter) RecordCommit() error {
	c.mutex.Lock()
	c.compareCounts()
	c.commitCount++
	file, content := c.file, binary.NativeEndian.AppendUint64(nil, encodeCount(c.commitCount))
	c.mutex.Unlock()
	if file == nil {
		return nil
	}
	_, err := file.WriteAt(content, 0)
	return err
}

// PrepareIncrement is RecordCommit for a caller that makes the write. It makes no system call.
func (c *CommitCounter) PrepareIncrement() committhread.Increment {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.compareCounts()
	c.commitCount++
	increment := committhread.Increment{Descriptor: -1, Previous: encodeCount(c.commitCount - 1), Next: encodeCount(c.commitCount)}
	if c.file != nil {
		increment.Descriptor = c.descriptor
	}
	return increment
}

// CountSignals returns how often the file has had a commit that this process has not recorded. It makes no system call.
func (c *CommitCounter) CountSignals() uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.compareCounts()
	return c.signalCount
}

// compareCounts survives the SIGBUS of a truncated file, which the next RecordCommit repairs. It requires mutex.
func (c *CommitCounter) compareCounts() {
	if c.mapping == nil {
		return
	}
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		switch cause := recover().(type) {
		case nil, interface{ Addr() uintptr }:
		default:
			panic(cause)
		}
	}()
	if fileCount := decodeCount(c.mapping); fileCount > c.commitCount {
		c.commitCount = fileCount
		c.signalCount++
	}
}

// Close keeps the result of CountSignals.
func (c *CommitCounter) Close() error {
	c.mutex.Lock()
	file, mapping := c.file, c.mapping
	c.file, c.mapping = nil, nil
	c.mutex.Unlock()
	if file == nil {
		return nil
	}
	return errors.Join(unix.Munmap(mapping), file.Close())
}

// encodeCount uses a Gray code. An increment changes one bit, so a read during the write sees the old or the new count.
func encodeCount(count uint64) uint64 { return count ^ count>>1 }

func decodeCount(content []byte) uint64 {
	count := binary.NativeEndian.Uint64(content)
	for shift := 1; shift < 64; shift *= 2 {
		count ^= count >> shift
	}
	return count
}
