package report

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

const (
	exportPrefix = "acceptances-"
	exportSuffix = ".jsonl"

	maxExportFileBytes = 1 << 30
	// maxSyncingFiles bounds the full files that are not yet durable.
	maxSyncingFiles = 2
)

// exportFiles writes lines to files of bounded size, which have hidden temporary names until
// publishFiles. The caller holds the lock of their directory.
type exportFiles struct {
	// stem is the path of the first file, without exportSuffix.
	stem         string
	maxFileBytes int

	mutex       sync.Mutex
	paths       []string // the final names
	current     *os.File
	currentSize int
	syncs       errgroup.Group
}

// createExportFiles deletes the temporary files of killed runs, and creates the first file.
func createExportFiles(directory string, maxFileBytes int) (*exportFiles, error) {
	entries, err := os.ReadDir(directory)
	for _, entry := range entries {
		if name := entry.Name(); strings.HasPrefix(name, "."+exportPrefix) && !strings.HasSuffix(name, exportSuffix) {
			err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
		}
	}
	if err != nil {
		return nil, err
	}
	f := &exportFiles{stem: filepath.Join(directory, exportPrefix+time.Now().UTC().Format("20060102T150405.000Z")), maxFileBytes: maxFileBytes}
	f.syncs.SetLimit(maxSyncingFiles)
	return f, f.createFile()
}

func getTemporaryPath(path string) string {
	return filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".tmp")
}

func (f *exportFiles) createFile() (err error) {
	path := f.stem + exportSuffix
	if len(f.paths) > 0 {
		path = fmt.Sprintf("%s-%05d%s", f.stem, len(f.paths), exportSuffix)
	}
	// Once its epochs are pruned, an export cannot be written again.
	if atomicfile.IsPresent(path) {
		return fmt.Errorf("refusing to overwrite %s: %w", path, fs.ErrExist)
	}
	if f.current, err = os.OpenFile(getTemporaryPath(path), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644); err != nil {
		return err
	}
	f.paths, f.currentSize = append(f.paths, path), 0
	return nil
}

// closeFile syncs and closes the current file in the background.
func (f *exportFiles) closeFile() {
	if file := f.current; file != nil {
		f.current = nil
		f.syncs.Go(func() error { return errors.Join(file.Sync(), file.Close()) })
	}
}

// writeLines writes whole lines to one file. It is safe for concurrent use. Only discardFiles may follow an error.
func (f *exportFiles) writeLines(lines []byte) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.currentSize > 0 && f.currentSize+len(lines) > f.maxFileBytes {
		f.closeFile()
		if err := f.createFile(); err != nil {
			return err
		}
	}
	f.currentSize += len(lines)
	_, err := f.current.Write(lines)
	return err
}

// publishFiles makes all files durable under their final names, and returns those. The first
// file gets its name last, so an export that has that file is complete.
func (f *exportFiles) publishFiles() ([]string, error) {
	f.closeFile()
	if err := f.syncs.Wait(); err != nil {
		return nil, err
	}
	for _, paths := range [][]string{f.paths[1:], f.paths[:1]} {
		for _, path := range paths {
			if err := os.Rename(getTemporaryPath(path), path); err != nil {
				return nil, err
			}
		}
		if err := atomicfile.SyncDirectory(filepath.Dir(f.stem)); err != nil {
			return nil, err
		}
	}
	return slices.Clone(f.paths), nil
}

// discardFiles removes the files that are not published. The next export removes any that remain.
func (f *exportFiles) discardFiles() {
	if f.current != nil {
		f.current.Close()
	}
	_ = f.syncs.Wait()
	for _, path := range f.paths {
		os.Remove(getTemporaryPath(path))
	}
}
