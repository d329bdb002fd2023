package storage

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"
)

// overlayFS opens the operating system's files read-only. The first change of a file goes to an unlinked
// temporary copy, so a recovery can truncate a torn batch or replay an earlier format's journal.
type overlayFS struct {
	OSFS
	mutex  sync.Mutex
	copies map[string]osFile
}

func newOverlayFS() *overlayFS { return &overlayFS{copies: map[string]osFile{}} }

func (o *overlayFS) close() {
	for _, copied := range o.copies {
		copied.Close()
	}
}

func (*overlayFS) MakeDirectory(string) error { return nil }
func (*overlayFS) SyncDirectory(string) error { return nil }
func (*overlayFS) Remove(string) error        { return nil }

func (*overlayFS) Rename(oldPath, _ string) error {
	return &fs.PathError{Op: "rename", Path: oldPath, Err: errors.ErrUnsupported}
}

func (o *overlayFS) OpenDirect(path string) (WritableFile, error) { return o.Open(path) }
func (o *overlayFS) OpenUncached(path string) (File, error)       { return o.Open(path) }

func (o *overlayFS) Open(path string) (File, error) {
	if copied, isCopied := o.findCopy(path); isCopied {
		return overlayFile{File: copied, overlay: o, path: path, isShared: true}, nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	original, err := newOSFile(file)
	return overlayFile{File: original, overlay: o, path: path}, err
}

func (o *overlayFS) Create(path string) (File, error) {
	copied, err := o.makeCopy(path, nil)
	if err == nil {
		err = copied.Truncate(0)
	}
	if err != nil {
		return nil, err
	}
	return o.Open(path)
}

func (o *overlayFS) findCopy(path string) (copied osFile, isCopied bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	copied, isCopied = o.copies[path]
	return copied, isCopied
}

// makeCopy returns the copy of path. A new one has the content of original, or is empty if that is nil.
func (o *overlayFS) makeCopy(path string, original File) (osFile, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if copied, isCopied := o.copies[path]; isCopied {
		return copied, nil
	}
	file, err := os.CreateTemp("", "qcmesh-overlay-")
	if err != nil {
		return osFile{}, err
	}
	if err = os.Remove(file.Name()); err == nil && original != nil {
		_, err = io.Copy(file, io.NewSectionReader(original, 0, 1<<62))
	}
	if err != nil {
		return osFile{}, errors.Join(err, file.Close())
	}
	copied, err := newOSFile(file)
	if err == nil {
		o.copies[path] = copied
	}
	return copied, err
}

// overlayFile reads the copy of path once there is one.
type overlayFile struct {
	File
	overlay *overlayFS
	path    string
	// isShared means that File is the copy, which the overlay closes.
	isShared bool
}

func (f overlayFile) getCurrentFile() File {
	if copied, isCopied := f.overlay.findCopy(f.path); isCopied {
		return copied
	}
	return f.File
}

func (f overlayFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.getCurrentFile().ReadAt(buffer, offset)
}

func (f overlayFile) GetSize() (int64, error)       { return f.getCurrentFile().GetSize() }
func (overlayFile) ReadCachedAt([]byte, int64) bool { return false }
func (overlayFile) IsLinkedAt(string) (bool, error) { return true, nil }
func (overlayFile) WriteBack(int64, int64) error    { return nil }
func (overlayFile) Sync() error                     { return nil }

func (f overlayFile) WriteAt(data []byte, offset int64) (int, error) {
	copied, err := f.overlay.makeCopy(f.path, f.File)
	if err != nil {
		return 0, err
	}
	return copied.WriteAt(data, offset)
}

func (f overlayFile) Truncate(size int64) error {
	if current, err := f.GetSize(); err != nil || current == size {
		return err
	}
	copied, err := f.overlay.makeCopy(f.path, f.File)
	if err != nil {
		return err
	}
	return copied.Truncate(size)
}

func (f overlayFile) Close() error {
	if f.isShared {
		return nil
	}
	return f.File.Close()
}
