package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

const (
	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.tmp"
)

// storeDirectory performs the file operations on a store's locked data directory or journal directory.
type storeDirectory struct {
	fs           FS
	path         string
	lock         io.Closer
	id           storeID
	bytesWritten atomic.Uint64
	pool         filePool

	readRetryDelays []time.Duration
	probeMutex      sync.Mutex

	// writtenManifest is the result of the last writeManifest.
	writtenManifest struct {
		file     File
		size     int64
		checksum [checksumSize]byte
	}
}

func lockDirectory(fileSystem FS, path string) (*storeDirectory, error) {
	if err := fileSystem.MakeDirectory(path); err != nil {
		return nil, err
	}
	lock, err := fileSystem.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	return &storeDirectory{fs: fileSystem, path: path, lock: lock, id: storeID(rand.Uint32())}, nil
}

func (d *storeDirectory) releaseLock() error {
	if d.writtenManifest.file != nil {
		d.writtenManifest.file.Close() // writeManifest has synced it.
	}
	return d.lock.Close()
}

func (d *storeDirectory) getPath(name string) string { return filepath.Join(d.path, name) }

func (d *storeDirectory) createFile(name string) (File, error) {
	file, err := d.fs.Create(d.getPath(name))
	if err != nil {
		return nil, err
	}
	return retryingFile{cachedFile{file, d.fs, d.getPath(name)}, d}, nil
}

// createSaltedFile creates a file whose name is nameFormat applied to an unused salt.
func (d *storeDirectory) createSaltedFile(nameFormat string) (salt uint64, file File, err error) {
	for {
		salt = d.id.drawSalt()
		name := fmt.Sprintf(nameFormat, salt)
		file, err = d.fs.Open(d.getPath(name))
		if errors.Is(err, fs.ErrNotExist) {
			file, err = d.createFile(name)
			return salt, file, err
		}
		if err != nil {
			return 0, nil, err
		}
		file.Close()
	}
}

func (d *storeDirectory) writeAt(file WritableFile, data []byte, offset int64) error {
	count, err := file.WriteAt(data, offset)
	d.bytesWritten.Add(uint64(count))
	return err
}

// syncNewFile makes the content and the name of file durable.
func (d *storeDirectory) syncNewFile(file File) error {
	if err := file.Sync(); err != nil {
		return err
	}
	return d.fs.SyncDirectory(d.path)
}

func (d *storeDirectory) createDurableFile(name string) (File, error) {
	file, err := d.createFile(name)
	if err != nil {
		return nil, err
	}
	if err := d.syncNewFile(file); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func (d *storeDirectory) createSegment(base Position, salt uint64) (created segment, err error) {
	created = segment{base: base, end: base, salt: salt}
	file, err := d.createDurableFile(created.getName())
	if err != nil {
		return segment{}, err
	}
	created.file = d.addToPool(created.getName(), file)
	return created, nil
}

func (d *storeDirectory) discardFile(file File, name string) error {
	return errors.Join(file.Close(), d.fs.Remove(d.getPath(name)))
}

func (d *storeDirectory) truncateFile(name string, size int64) error {
	file, _, err := d.openFile(name, size)
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(size), file.Sync(), file.Close())
}

// openFile returns ErrCorrupt if the file is missing or shorter than minSize.
func (d *storeDirectory) openFile(name string, minSize int64) (file File, size int64, err error) {
	file, err = d.fs.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = attributeDamage(name, newCorruptionError("%s is missing", name))
	}
	if err != nil {
		return nil, 0, err
	}
	size, err = file.GetSize()
	if err == nil && size < minSize {
		err = attributeDamage(name, newCorruptionError("%s has %d bytes, expected at least %d", name, size, minSize))
	}
	if err != nil {
		file.Close()
		return nil, 0, err
	}
	return retryingFile{cachedFile{file, d.fs, d.getPath(name)}, d}, size, nil
}

// openDurableFile is openFile followed by a sync. A file that was just copied or moved into the
// directory may be only in the page cache.
func (d *storeDirectory) openDurableFile(name string, minSize int64) (file File, size int64, err error) {
	file, size, err = d.openFile(name, minSize)
	if err != nil {
		return nil, 0, err
	}
	if err := file.Sync(); err != nil {
		file.Close()
		return nil, 0, err
	}
	return file, size, nil
}

// openListedFile is openDurableFile for a segment or a run.
func (d *storeDirectory) openListedFile(name string, minSize int64) (File, error) {
	file, _, err := d.openDurableFile(name, minSize)
	if err != nil {
		return nil, err
	}
	return d.addToPool(name, file), nil
}

func (d *storeDirectory) openSegment(listed *segment) (err error) {
	listed.file, err = d.openListedFile(listed.getName(), int64(listed.end-listed.base))
	return err
}

func (d *storeDirectory) openRun(listed *run) (err error) {
	if listed.file, err = d.openListedFile(listed.getName(), listed.getFileSize()); err != nil {
		return err
	}
	return listed.loadFooter()
}

func (d *storeDirectory) openUncached(name string) (retryingFile, error) {
	file, err := d.fs.OpenUncached(d.getPath(name))
	return retryingFile{file, d}, err
}

// openDurableContent syncs a file and opens it for reads from the device. After a failed fsync Linux
// marks the pages clean, so the page cache can have bytes that no later fsync will write.
func (d *storeDirectory) openDurableContent(name string) (content retryingFile, size int64, err error) {
	file, size, err := d.openDurableFile(name, 0)
	if err != nil {
		return retryingFile{}, 0, err
	}
	defer file.Close()
	content, err = d.openUncached(name)
	return content, size, err
}

// readDurableContent is openDurableContent followed by readWholeFile.
func (d *storeDirectory) readDurableContent(name string, maxSize int64) ([]byte, error) {
	file, _, err := d.openDurableContent(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readWholeFile(file, maxSize)
}

// readWholeFile returns up to maxSize bytes, with random ones for unreadable sectors.
func readWholeFile(file retryingFile, maxSize int64) ([]byte, error) {
	size, err := file.GetSize()
	if err != nil {
		return nil, err
	}
	return readAvailable(newSalvageFile(file), make([]byte, min(size, maxSize)), 0)
}

func (d *storeDirectory) readManifest() (*manifest, error) {
	file, size, err := d.openFile(manifestName, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := readAvailable(file, make([]byte, size), 0)
	if err != nil {
		return nil, err
	}
	return decodeManifest(data)
}

func (d *storeDirectory) writeTemporaryManifest(data []byte) (File, error) {
	file, err := d.createFile(temporaryManifestName)
	if err != nil {
		return nil, err
	}
	if err = d.writeAt(file, data, 0); err == nil {
		err = file.Sync()
	}
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// checkManifestSpace fails if writeManifest would have no room for next.
func (d *storeDirectory) checkManifestSpace(next *manifest) error {
	file, err := d.writeTemporaryManifest(encodeManifest(next))
	if err != nil {
		return err
	}
	return file.Close()
}

// writeManifest replaces the manifest atomically. After an error either version may be on disk.
func (d *storeDirectory) writeManifest(next *manifest) error {
	// The path may lead to another store by now.
	if err := d.checkManifest(); err != nil {
		return err
	}
	data := encodeManifest(next)
	file, err := d.writeTemporaryManifest(data)
	if err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(temporaryManifestName), d.getPath(manifestName)); err != nil {
		file.Close()
		return err
	}
	written := &d.writtenManifest
	if written.file != nil {
		written.file.Close()
	}
	written.file, written.size, written.checksum = file, int64(len(data)), [checksumSize]byte(data[len(data)-checksumSize:])
	return d.fs.SyncDirectory(d.path)
}

func (d *storeDirectory) removeFiles(names []string) error {
	for _, name := range names {
		if err := d.fs.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
