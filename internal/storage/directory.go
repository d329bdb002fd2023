package storage

import (
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
)

const (
	manifestName          = "MANIFEST"
	temporaryManifestName = "MANIFEST.tmp"
	corruptionMarkerName  = "CORRUPT"
)

// storeDirectory performs the file operations on a store's locked directory.
type storeDirectory struct {
	fs           FS
	path         string
	lock         io.Closer
	bytesWritten atomic.Uint64
}

func lockDirectory(fileSystem FS, path string) (*storeDirectory, error) {
	if err := fileSystem.MakeDirectory(path); err != nil {
		return nil, err
	}
	lock, err := fileSystem.LockDirectory(path)
	if err != nil {
		return nil, err
	}
	return &storeDirectory{fs: fileSystem, path: path, lock: lock}, nil
}

func (d *storeDirectory) getPath(name string) string           { return filepath.Join(d.path, name) }
func (d *storeDirectory) createFile(name string) (File, error) { return d.fs.Create(d.getPath(name)) }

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

func (d *storeDirectory) createSegment(base Position) (created segment, err error) {
	created = segment{base: base, end: base, salt: rand.Uint64()}
	created.file, err = d.createDurableFile(created.getName())
	return created, err
}

func (d *storeDirectory) createCorruptionMarker() error {
	file, err := d.createDurableFile(corruptionMarkerName)
	if err != nil {
		return err
	}
	return file.Close()
}

func (d *storeDirectory) discardFile(file File, name string) error {
	return errors.Join(file.Close(), d.fs.Remove(d.getPath(name)))
}

// openFile returns ErrCorrupt if the file is missing or shorter than minSize.
func (d *storeDirectory) openFile(name string, minSize int64) (file File, size int64, err error) {
	file, err = d.fs.Open(d.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		err = newCorruptionError("%s is missing", name)
	}
	if err != nil {
		return nil, 0, err
	}
	if size, err = file.GetSize(); err == nil && size < minSize {
		err = newCorruptionError("%s has %d bytes, expected at least %d", name, size, minSize)
	}
	if err != nil {
		file.Close()
		return nil, 0, err
	}
	return file, size, nil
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

// writeManifest replaces the manifest atomically. After an error either version may be on disk.
func (d *storeDirectory) writeManifest(next *manifest) error {
	file, err := d.createFile(temporaryManifestName)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := d.writeAt(file, encodeManifest(next), 0); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(temporaryManifestName), d.getPath(manifestName)); err != nil {
		return err
	}
	return d.fs.SyncDirectory(d.path)
}

// listing is the store's files in a directory.
type listing struct {
	hasManifest, hasCorruptionMarker bool
	// segments are the non-empty ones, ascending and unopened. Each end is the end of the file.
	segments               []segment
	segmentNames, runNames []string
	end                    Position // The highest end of any segment, empty ones included.
}

func (l *listing) containsStore() bool {
	return l.hasManifest || l.hasCorruptionMarker || len(l.segments) > 0
}

func (d *storeDirectory) listFiles() (*listing, error) {
	names, err := d.fs.ListDirectory(d.path)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	result := &listing{
		hasManifest:         slices.Contains(names, manifestName),
		hasCorruptionMarker: slices.Contains(names, corruptionMarkerName),
	}
	for _, name := range names {
		if strings.HasSuffix(name, runSuffix) {
			result.runNames = append(result.runNames, name)
		} else if found, valid := parseSegmentName(name); valid {
			file, size, err := d.openFile(name, 0)
			if err != nil {
				return nil, err
			}
			file.Close()
			result.segmentNames = append(result.segmentNames, name)
			if found.end += Position(size); size > 0 {
				result.segments = append(result.segments, found)
			}
			result.end = max(result.end, found.end)
		}
	}
	return result, nil
}

func (d *storeDirectory) removeFiles(names []string) error {
	for _, name := range names {
		if err := d.fs.Remove(d.getPath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}
