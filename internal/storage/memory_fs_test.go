package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/wilhaven/qcmesh/internal/storage/committhread"
)

// memoryFS is a data directory and a journal directory, with a page cache and a disk.
// A crash keeps what was synced and a
// seeded share of the other sectors, size changes and directory changes. A sector that it does not
// keep has its old content, a mix of old and new units, or random bytes. The last is damage, which an overwrite of a
// journal gets only from destroyDirtySectors.
type memoryFS struct {
	mutex     sync.Mutex
	random    *rand.Rand
	names     map[string]*inode
	synced    map[string]*inode
	unsynced  []map[string]*inode // Atomic directory changes; nil removes a name.
	openCount int
	// hook runs under mutex before each operation that changes anything. An error fails the operation.
	hook func(operation, name string) error
	// readHook runs under mutex before each read. An error fails the read.
	readHook func(name string, start, end int64) error
}

type inode struct {
	cache, disk []byte
	dirty       map[int]bool // Sector indexes.
	times       FileTimes
	identity    FileIdentity
}

// fileClock gives each change of any file its own timestamp.
var fileClock atomic.Int64

func newInode(data []byte) *inode {
	now := fileClock.Add(1)
	return &inode{cache: slices.Clone(data), disk: slices.Clone(data), dirty: map[int]bool{}, times: FileTimes{now, now}, identity: FileIdentity{BirthTime: uint64(now)}}
}

// getFileName returns the key of path in memoryFS.names. Only that of a file in the journal directory includes the directory.
func getFileName(path string) string {
	if isInJournalDirectory(path) {
		return path
	}
	return filepath.Base(path)
}

func isInJournalDirectory(path string) bool { return strings.HasPrefix(path, memoryJournalDirectory) }

func newMemoryFS(seed uint64) *memoryFS {
	return &memoryFS{random: rand.New(rand.NewPCG(seed, 1)), names: map[string]*inode{}, synced: map[string]*inode{}}
}

func setLength(data []byte, length int) []byte {
	return append(data[:min(length, len(data))], make([]byte, max(0, length-len(data)))...)
}

func (n *inode) markDirty(start, end int) {
	now := fileClock.Add(1)
	n.times = FileTimes{now, now}
	for sector := start / sectorSize; sector*sectorSize < end && start < end; sector++ {
		n.dirty[sector] = true
	}
}

// writeBack copies each dirty sector to disk with the given probability.
func (n *inode) writeBack(name string, disk []byte, random *rand.Rand, probability float64) []byte {
	atomicSize := 0
	if isInJournalDirectory(name) {
		atomicSize = len(disk)
	}
	if random.Float64() < probability {
		disk = setLength(disk, len(n.cache))
	} else if growth := len(n.cache) - len(disk); growth > 0 && probability > 0 {
		disk = setLength(disk, len(disk)+random.IntN(growth))
	}
	for _, sector := range slices.Sorted(maps.Keys(n.dirty)) {
		start := sector * sectorSize
		if start >= min(len(disk), len(n.cache)) {
			continue
		}
		target := disk[start:min(start+sectorSize, len(disk))]
		if random.Float64() < probability {
			copy(target, n.cache[start:])
		} else if probability > 0 {
			tearSector(target, n.cache[start:], random, start < atomicSize)
		}
	}
	return disk
}

// tearSector leaves target as an interrupted write of data can.
func tearSector(target, data []byte, random *rand.Rand, hasAtomicUnits bool) {
	switch choice := random.IntN(3); {
	case choice == 0 && !hasAtomicUnits:
		for i := range target {
			target[i] = byte(random.Uint32())
		}
	case choice <= 1:
		for start := 0; start < min(len(target), len(data)); start += minPaddingUnit {
			if random.IntN(2) == 0 {
				copy(target[start:min(start+minPaddingUnit, len(target))], data[start:])
			}
		}
	}
}

func applyNameChange(names, change map[string]*inode) {
	maps.Copy(names, change)
	maps.DeleteFunc(names, func(_ string, node *inode) bool { return node == nil })
}

// crashLocked returns the disk after a power loss that keeps each unsynced change with the given probability.
func (m *memoryFS) crashLocked(probability float64) *memoryFS {
	names := maps.Clone(m.synced)
	for _, change := range m.unsynced {
		if m.random.Float64() < probability {
			applyNameChange(names, change)
		}
	}
	result := newMemoryFS(m.random.Uint64())
	for name, node := range names {
		result.setFile(name, node.writeBack(name, slices.Clone(node.disk), m.random, probability))
		result.names[name].times, result.names[name].identity = node.times, node.identity
	}
	return result
}

func (m *memoryFS) simulateCrash(probability float64) *memoryFS {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.crashLocked(probability)
}

func (m *memoryFS) setHook(hook func(operation, name string) error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hook = hook
}

// setFile durably replaces the content of a file, also for open handles.
func (m *memoryFS) setFile(name string, data []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.names[name] == nil {
		m.names[name] = newInode(nil)
	}
	identity := m.names[name].identity
	*m.names[name] = *newInode(data)
	m.names[name].identity = identity
	m.synced[name] = m.names[name]
}

func (m *memoryFS) getFile(name string) []byte {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.names[name].cache)
}

func (m *memoryFS) findNames(suffix string) []string {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.names)), func(name string) bool { return !strings.HasSuffix(name, suffix) })
}

func (m *memoryFS) listDataNames() []string {
	return slices.DeleteFunc(m.findNames(""), isInJournalDirectory)
}

func (m *memoryFS) listJournalNames() []string {
	return slices.DeleteFunc(m.findNames(journalSuffix), func(name string) bool { return !isInJournalDirectory(name) })
}

// combineDirectories returns the data directory of one disk with the journal directory of another.
// The files keep their birth times, as in a snapshot of a volume.
func combineDirectories(data, journal *memoryFS) *memoryFS {
	result := data.simulateCrash(1)
	maps.DeleteFunc(result.names, func(name string, _ *inode) bool { return isInJournalDirectory(name) })
	for name, node := range journal.simulateCrash(1).names {
		if isInJournalDirectory(name) {
			result.names[name] = node
		}
	}
	result.synced = maps.Clone(result.names)
	return result
}

func (m *memoryFS) runHook(operation, path string) error {
	if m.hook == nil {
		return nil
	}
	return m.hook(operation, getFileName(path))
}

// runOperation calls apply under the mutex, unless the hook fails.
func (m *memoryFS) runOperation(operation, path string, apply func() error) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.runHook(operation, path); err != nil {
		return err
	}
	return apply()
}

func (m *memoryFS) changeNames(change map[string]*inode) {
	applyNameChange(m.names, change)
	m.unsynced = append(m.unsynced, change)
}

func (m *memoryFS) MakeDirectory(string) error          { return nil }
func (m *memoryFS) GetFreeBytes(string) (uint64, error) { return 0, errors.ErrUnsupported }

func (m *memoryFS) ListDirectory(directory string) (names []string, err error) {
	for _, name := range m.findNames("") {
		if isInJournalDirectory(name) == isInJournalDirectory(directory) {
			names = append(names, filepath.Base(name))
		}
	}
	return names, nil
}

func (m *memoryFS) LockDirectory(string) (io.Closer, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.openCount++
	return &memoryFile{fs: m}, nil
}

func (m *memoryFS) SyncDirectory(directory string) error {
	return m.runOperation("sync directory", directory, func() error {
		m.unsynced = slices.DeleteFunc(m.unsynced, func(change map[string]*inode) bool {
			isSynced := isInJournalDirectory(slices.Collect(maps.Keys(change))[0]) == isInJournalDirectory(directory)
			if isSynced {
				applyNameChange(m.synced, change)
			}
			return isSynced
		})
		return nil
	})
}

func (m *memoryFS) Create(path string) (File, error) {
	err := m.runOperation("create", path, func() error {
		m.changeNames(map[string]*inode{getFileName(path): newInode(nil)})
		return nil
	})
	if err != nil {
		return nil, err
	}
	return m.Open(path)
}

func (m *memoryFS) Open(path string) (File, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	node := m.names[getFileName(path)]
	if node == nil {
		return nil, fs.ErrNotExist
	}
	m.openCount++
	return &memoryFile{fs: m, node: node, id: node.getID(), path: path}, nil
}

func (m *memoryFS) OpenDirect(path string) (WritableFile, error) {
	file, err := m.Open(path)
	if err != nil {
		return nil, err
	}
	return &memoryDirectFile{File: file, fileSystem: m, results: make(chan committhread.Result, 1)}, nil
}

func (m *memoryFS) OpenUncached(path string) (File, error) {
	file, err := m.Open(path)
	if err == nil {
		file.(*memoryFile).isUncached = true
	}
	return file, err
}

func (m *memoryFS) Rename(oldPath, newPath string) error {
	return m.runOperation("rename", newPath, func() error {
		m.changeNames(map[string]*inode{getFileName(oldPath): nil, getFileName(newPath): m.names[getFileName(oldPath)]})
		return nil
	})
}

func (m *memoryFS) Remove(path string) error {
	return m.runOperation("remove", path, func() error {
		if m.names[getFileName(path)] == nil {
			return fs.ErrNotExist
		}
		m.changeNames(map[string]*inode{getFileName(path): nil})
		return nil
	})
}

type memoryFile struct {
	fs         *memoryFS
	node       *inode
	id         committhread.FileID
	path       string
	isClosed   bool
	isUncached bool
}

func (f *memoryFile) runLocked(apply func() error) error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	if f.isClosed {
		return fs.ErrClosed
	}
	return apply()
}

func (f *memoryFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	err = f.runLocked(func() error {
		content := f.node.cache
		if f.isUncached {
			content = f.node.disk
		}
		if f.fs.readHook != nil {
			if err := f.fs.readHook(getFileName(f.path), offset, offset+int64(len(buffer))); err != nil {
				return err
			}
		}
		if count = copy(buffer, content[min(int(offset), len(content)):]); count < len(buffer) {
			return io.EOF
		}
		return nil
	})
	return count, err
}

// WriteAt writes a prefix of data when it fails, as on a full disk.
func (f *memoryFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.runLocked(func() error {
		err := f.fs.runHook("write", f.path)
		if err != nil {
			data = data[:f.fs.random.IntN(len(data)+1)]
			if isInJournalDirectory(f.path) && int(offset)+len(data) < len(f.node.cache) {
				data = data[:len(data)/unitSize*unitSize]
			}
		}
		end := int(offset) + len(data)
		f.node.cache = setLength(f.node.cache, max(end, len(f.node.cache)))
		count = copy(f.node.cache[offset:], data)
		f.node.markDirty(int(offset), end)
		return err
	})
	return count, err
}

// Sync marks all sectors clean even when it fails, as Linux does.
func (f *memoryFile) Sync() error {
	return f.runLocked(func() error {
		probability, err := 1.0, f.fs.runHook("sync", f.path)
		if err != nil {
			probability = 0.5
		}
		f.node.disk = f.node.writeBack(f.path, f.node.disk, f.fs.random, probability)
		clear(f.node.dirty)
		return err
	})
}

// WriteBack makes nothing durable. If it fails, it loses the range, and no later Sync reports that.
func (f *memoryFile) WriteBack(offset, size int64) error {
	return f.runLocked(func() error {
		err := f.fs.runHook("writeback", f.path)
		for sector := offset / sectorSize; err != nil && sector*sectorSize < offset+size; sector++ {
			delete(f.node.dirty, int(sector))
		}
		return err
	})
}

func (f *memoryFile) Truncate(size int64) error {
	return f.fs.runOperation("truncate", f.path, func() error {
		f.node.markDirty(int(size), len(f.node.cache))
		f.node.cache = setLength(f.node.cache, int(size))
		return nil
	})
}

// ReadCachedAt treats every fourth sector as uncached.
func (f *memoryFile) ReadCachedAt(buffer []byte, offset int64) bool {
	count, _ := f.ReadAt(buffer, offset)
	return count == len(buffer) && offset/sectorSize%4 != 0
}

func (*memoryFile) Prefetch(int64, int64) {}
func (*memoryFile) WaitUntilThawed()      {}

func (f *memoryFile) GetSize() (size int64, err error) {
	err = f.runLocked(func() error {
		size = int64(len(f.node.cache))
		return nil
	})
	return size, err
}

func (f *memoryFile) GetTimes() (times FileTimes, err error) {
	err = f.runLocked(func() error {
		times = f.node.times
		return nil
	})
	return times, err
}

func (f *memoryFile) GetIdentity() (identity FileIdentity, err error) {
	err = f.runLocked(func() error {
		identity = f.node.identity
		return nil
	})
	return identity, err
}

func (f *memoryFile) IsLinkedAt(path string) (isLinked bool, err error) {
	err = f.runLocked(func() error {
		isLinked = f.fs.names[getFileName(path)] == f.node
		return nil
	})
	return isLinked, err
}

func (f *memoryFile) Close() error {
	return f.runLocked(func() error {
		f.isClosed = true
		f.fs.openCount--
		return nil
	})
}

// memoryDirectFile panics on a write that FS.OpenDirect does not permit.
type memoryDirectFile struct {
	File
	fileSystem *memoryFS
	results    chan committhread.Result
	start, end int64 // The range written since the last Sync.
}

func (f *memoryDirectFile) WriteAt(data []byte, offset int64) (int, error) {
	size, err := f.GetSize()
	if err != nil {
		return 0, err
	}
	if f.start == f.end {
		f.start, f.end = offset, offset
	}
	end := offset + int64(len(data))
	if offset != f.end || end > min(size, f.start+int64(maxDirectSize)) {
		panic(fmt.Sprintf("invalid direct write of [%d, %d) after [%d, %d) in a file of %d bytes", offset, end, f.start, f.end, size))
	}
	f.end = end
	return f.File.WriteAt(data, offset)
}

func (f *memoryDirectFile) Sync() error {
	if f.start%sectorSize != 0 || f.end%sectorSize != 0 {
		panic(fmt.Sprintf("direct writes of [%d, %d) do not cover whole sectors", f.start, f.end))
	}
	f.start = f.end
	return f.File.Sync()
}
