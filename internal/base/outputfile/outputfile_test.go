package outputfile

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
)

const writerCount = 16

var anyFormat = Format{Name: "a file", Recognize: func(string) error { return nil }}

func appendByte(format Format, path string) error {
	return format.Write(path, func(output io.Writer) error {
		content, err := os.ReadFile(path)
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			_, err = output.Write(append(content, 'x'))
		}
		return err
	})
}

// appendConcurrently uses a new file's path and a dangling link to it, and returns the number of successes.
func appendConcurrently(t *testing.T, format Format) int64 {
	paths := []string{filepath.Join(t.TempDir(), "target"), filepath.Join(t.TempDir(), "link")}
	link, err := filepath.Rel(filepath.Dir(paths[1]), paths[0])
	if err := errors.Join(err, os.Symlink(link, paths[1])); err != nil {
		t.Fatal(err)
	}
	var writers sync.WaitGroup
	var successCount atomic.Int64
	for index := range writerCount {
		writers.Go(func() {
			if err := appendByte(format, paths[index%len(paths)]); err == nil {
				successCount.Add(1)
			} else if !errors.Is(err, fs.ErrExist) {
				t.Error(err)
			}
		})
	}
	writers.Wait()
	if content, err := os.ReadFile(paths[0]); int64(len(content)) != successCount.Load() {
		t.Errorf("the file has %d bytes with error %v, expected %d", len(content), err, successCount.Load())
	}
	if entries, err := os.ReadDir(filepath.Dir(paths[0])); len(entries) != 1 {
		t.Errorf("the directory has %v with error %v, expected only the target", entries, err)
	}
	return successCount.Load()
}

func TestConcurrentWritesLoseNoChange(t *testing.T) {
	if count := appendConcurrently(t, anyFormat); count != writerCount {
		t.Errorf("%d writes succeeded, expected %d", count, writerCount)
	}
}

func TestConcurrentWritesReplaceNoUnrecognizedFile(t *testing.T) {
	if count := appendConcurrently(t, Format{Name: "replaceable", Recognize: func(string) error { return fs.ErrExist }}); count != 1 {
		t.Errorf("%d writes succeeded, expected 1", count)
	}
}

func TestWriteDoesNotWaitForALockOfTheDirectory(t *testing.T) {
	directory := t.TempDir()
	if err := atomicfile.WithDirectoryLock(directory, func() error { return appendByte(anyFormat, filepath.Join(directory, "output")) }); err != nil {
		t.Error(err)
	}
}

func TestStandardOutputNeverNamesAFile(t *testing.T) {
	t.Chdir(t.TempDir())
	if err := appendByte(anyFormat, StandardOutput); err == nil || atomicfile.IsPresent(StandardOutput) {
		t.Errorf("error is %v, expected an error and no file", err)
	}
}
