package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/storage/committhread"
)

// An eviction compares evictionSampleCount files, because an exposure may open a segment for each record.
const evictionSampleCount = 16

// filePool bounds the descriptors of a store's segments and runs, by closing the least recently used of a random sample.
type filePool struct {
	// capacity, unless 0, is the maximum number of descriptors. Only files with unsynced writes exceed it.
	capacity int
	// clock counts the opens, and orders the files' last uses.
	clock atomic.Uint64

	mutex  sync.Mutex // Never held during I/O.
	opened map[*pooledFile]struct{}
}

// pooledFile is a File that has a descriptor only while the pool has room for it. It keeps one from a
// write until the next successful Sync, because Linux may not report a failed writeback to a later one.
// Only one goroutine may write and sync it at a time.
type pooledFile struct {
	directory *storeDirectory
	name      string
	id        committhread.FileID
	lastUse   atomic.Uint64
	// descriptor is written under the pool's mutex. A call that loses it to an eviction fails, and is repeated.
	descriptor atomic.Pointer[File]

	isDirty, isClosed bool // Guarded by the pool's mutex.
}

// addToPool takes over file, which is synced and has the given name.
func (d *storeDirectory) addToPool(name string, file File) *pooledFile {
	added := &pooledFile{directory: d, name: name, id: file.GetID()}
	added.installDescriptor(file)
	return added
}

// installDescriptor gives opened to f, or closes it if f is closed or has a descriptor.
func (f *pooledFile) installDescriptor(opened File) {
	pool, surplus := &f.directory.pool, []File{opened}
	pool.mutex.Lock()
	if !f.isClosed && f.descriptor.Load() == nil {
		surplus = pool.evictFiles()
		if pool.opened == nil {
			pool.opened = map[*pooledFile]struct{}{}
		}
		pool.opened[f] = struct{}{}
		f.lastUse.Store(pool.clock.Add(1))
		f.descriptor.Store(&opened)
	}
	pool.mutex.Unlock()
	for _, file := range surplus {
		file.Close() // It has no unsynced writes.
	}
}

// evictFiles makes room for one descriptor, and returns those to close. It requires mutex.
func (p *filePool) evictFiles() (evicted []File) {
	for p.capacity > 0 && len(p.opened) >= p.capacity {
		var oldest *pooledFile
		sampleCount := 0
		for candidate := range p.opened { // The iteration starts at a random entry.
			if candidate.isDirty {
				continue
			}
			if oldest == nil || candidate.lastUse.Load() < oldest.lastUse.Load() {
				oldest = candidate
			}
			if sampleCount++; sampleCount == evictionSampleCount {
				break
			}
		}
		if oldest == nil {
			break
		}
		delete(p.opened, oldest)
		evicted = append(evicted, *oldest.descriptor.Swap(nil))
	}
	return evicted
}

func (f *pooledFile) getPath() string { return f.directory.getPath(f.name) }

// useDescriptor returns the descriptor or nil, and counts as a use.
func (f *pooledFile) useDescriptor() *File {
	if now := f.directory.pool.clock.Load(); f.lastUse.Load() != now {
		f.lastUse.Store(now)
	}
	return f.descriptor.Load()
}

// openDescriptor returns the descriptor, after opening the file if necessary. forWriting prevents its eviction.
func (f *pooledFile) openDescriptor(forWriting bool) (*File, error) {
	for pool := &f.directory.pool; ; {
		pool.mutex.Lock()
		descriptor, isClosed := f.useDescriptor(), f.isClosed
		f.isDirty = f.isDirty || forWriting
		pool.mutex.Unlock()
		switch {
		case isClosed:
			return nil, &fs.PathError{Op: "open", Path: f.getPath(), Err: fs.ErrClosed}
		case descriptor != nil:
			return descriptor, nil
		}
		opened, err := f.reopenFile()
		if err != nil {
			return nil, err
		}
		f.installDescriptor(opened)
	}
}

// reopenFile returns ErrFileChanged unless the name still refers to the file.
func (f *pooledFile) reopenFile() (File, error) {
	opened, _, err := f.directory.openFile(f.name, 0)
	if err == nil && opened.GetID() == f.id {
		return opened, nil
	}
	if err == nil {
		opened.Close()
	} else if !errors.Is(err, ErrCorrupt) {
		return nil, err
	}
	return nil, fmt.Errorf("%w: %s was deleted or replaced", ErrFileChanged, f.getPath())
}

func (f *pooledFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for {
		descriptor := f.useDescriptor()
		if descriptor == nil {
			if descriptor, err = f.openDescriptor(false); err != nil {
				return 0, err
			}
		}
		if count, err = (*descriptor).ReadAt(buffer, offset); err == nil || f.descriptor.Load() == descriptor {
			return count, err
		}
	}
}

// ReadCachedAt takes no lock and opens nothing, because an open can wait for the disk.
func (f *pooledFile) ReadCachedAt(buffer []byte, offset int64) bool {
	descriptor := f.useDescriptor()
	return descriptor != nil && (*descriptor).ReadCachedAt(buffer, offset)
}

func (f *pooledFile) Prefetch(offset, size int64) {
	if descriptor, err := f.openDescriptor(false); err == nil {
		(*descriptor).Prefetch(offset, size)
	}
}

func (f *pooledFile) WaitUntilThawed() {
	if descriptor, err := f.openDescriptor(false); err == nil {
		(*descriptor).WaitUntilThawed()
	}
}

func (f *pooledFile) WriteAt(data []byte, offset int64) (int, error) {
	descriptor, err := f.openDescriptor(true)
	if err != nil {
		return 0, err
	}
	return (*descriptor).WriteAt(data, offset)
}

func (f *pooledFile) WriteBack(offset, size int64) error {
	descriptor, err := f.openDescriptor(true)
	if err != nil {
		return err
	}
	return (*descriptor).WriteBack(offset, size)
}

func (f *pooledFile) Truncate(size int64) error {
	descriptor, err := f.openDescriptor(true)
	if err != nil {
		return err
	}
	return (*descriptor).Truncate(size)
}

func (f *pooledFile) Sync() error {
	descriptor, err := f.openDescriptor(true)
	if err != nil {
		return err
	}
	if err := (*descriptor).Sync(); err != nil {
		return err
	}
	pool := &f.directory.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	f.isDirty = false
	return nil
}

// inspectFile calls inspect on a descriptor. That does not count as a use, so that the monitor evicts nothing.
func inspectFile[T any](f *pooledFile, inspect func(File) (T, error)) (result T, err error) {
	if descriptor := f.descriptor.Load(); descriptor != nil {
		if result, err = inspect(*descriptor); f.descriptor.Load() == descriptor {
			return result, err
		}
	}
	opened, err := f.reopenFile()
	if err != nil {
		return result, err
	}
	defer opened.Close()
	return inspect(opened)
}

func (f *pooledFile) GetID() committhread.FileID   { return f.id }
func (f *pooledFile) GetSize() (int64, error)      { return inspectFile(f, File.GetSize) }
func (f *pooledFile) GetTimes() (FileTimes, error) { return inspectFile(f, File.GetTimes) }

func (f *pooledFile) GetIdentity() (FileIdentity, error) { return inspectFile(f, File.GetIdentity) }

func (f *pooledFile) IsLinkedAt(path string) (bool, error) {
	return inspectFile(f, func(file File) (bool, error) { return file.IsLinkedAt(path) })
}

func (f *pooledFile) Close() error {
	pool := &f.directory.pool
	pool.mutex.Lock()
	descriptor := f.descriptor.Swap(nil)
	f.isClosed = true
	delete(pool.opened, f)
	pool.mutex.Unlock()
	if descriptor == nil {
		return nil
	}
	return (*descriptor).Close()
}
