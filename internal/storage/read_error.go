package storage

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"
)

const probeName = "PROBE.tmp"

// mediaErrors are the errors with which Linux reports a bad sector or a failed checksum of the
// file system or device. EIO also reports a device that is unreachable for a while.
var mediaErrors = []error{syscall.EIO, syscall.EBADMSG, syscall.EUCLEAN, syscall.EILSEQ, syscall.ENODATA}

func isMediaError(err error) bool {
	return err != nil && slices.ContainsFunc(mediaErrors, func(target error) bool { return errors.Is(err, target) })
}

// retryingFile tells unreadable data from a transient read error.
type retryingFile struct {
	File
	directory *storeDirectory
}

// ReadAt returns ErrCorrupt for a media error that recurs after each of the directory's
// readRetryDelays, although the device passes a probe before each attempt and after the last.
func (f retryingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	for _, delay := range f.directory.readRetryDelays {
		if !isMediaError(err) {
			break
		}
		time.Sleep(delay)
		isDeviceWorking := f.directory.probeDevice() == nil
		count, err = f.File.ReadAt(buffer, offset)
		if !isDeviceWorking {
			return count, err
		}
	}
	if isMediaError(err) && f.directory.probeDevice() == nil {
		return count, fmt.Errorf("%w: %d bytes at offset %d stay unreadable on a working device: %w", ErrCorrupt, len(buffer), offset, err)
	}
	return count, err
}

// probeDevice writes a sector and reads it back from the device.
func (d *storeDirectory) probeDevice() error {
	d.probeMutex.Lock()
	defer d.probeMutex.Unlock()
	file, err := d.fs.Create(d.getPath(probeName))
	if err != nil {
		return err
	}
	defer d.discardFile(file, probeName) //nolint:errcheck // The next Open removes the file.
	if err := errors.Join(d.writeAt(file, padding, 0), file.Sync()); err != nil {
		return err
	}
	uncached, err := d.fs.OpenUncached(d.getPath(probeName))
	if err != nil {
		return err
	}
	defer uncached.Close()
	content, err := readAvailable(uncached, make([]byte, len(padding)), 0)
	if err == nil && !bytes.Equal(content, padding) {
		return fmt.Errorf("%s differs from the bytes that were written to it", probeName)
	}
	return err
}

// salvageFile returns random bytes for unreadable sectors, so that they fail their checksums.
type salvageFile struct {
	retryingFile
	unreadableOffsets map[int64]bool
}

func newSalvageFile(file retryingFile) *salvageFile {
	return &salvageFile{retryingFile: file, unreadableOffsets: map[int64]bool{}}
}

func (f *salvageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if count, err := f.File.ReadAt(buffer, offset); !isMediaError(err) {
		return count, err
	}
	for count := 0; count < len(buffer); {
		start := offset + int64(count)
		sectorOffset := start - start%sectorSize
		part := buffer[count:min(len(buffer), int(sectorOffset+sectorSize-offset))]
		if !f.unreadableOffsets[sectorOffset] {
			partCount, err := f.retryingFile.ReadAt(part, start)
			if err != nil && !errors.Is(err, ErrCorrupt) {
				return count + partCount, err
			}
			if err != nil {
				f.unreadableOffsets[sectorOffset] = true
			}
		}
		if f.unreadableOffsets[sectorOffset] {
			rand.Read(part)
		}
		count += len(part)
	}
	return len(buffer), nil
}
