package storage

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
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

// cachedFile reads through the page cache, and from the device if that fails with a media error.
// One bad sector fails all cached reads of its folio, which can span hundreds of intact sectors.
type cachedFile struct {
	File
	fs   FS
	path string
}

func (f cachedFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if !isMediaError(err) {
		return count, err
	}
	uncached, openErr := f.fs.OpenUncached(f.path)
	if openErr != nil {
		return count, fmt.Errorf("repeat a read that failed with %q: %w", err.Error(), openErr)
	}
	defer uncached.Close()
	return uncached.ReadAt(buffer, offset)
}

// retryingFile tells unreadable data from a transient read error.
type retryingFile struct {
	File
	directory *storeDirectory
}

func (f retryingFile) ReadAt(buffer []byte, offset int64) (count int, err error) {
	isUnreadable, err := f.directory.retryRead(func() (err error) {
		count, err = f.File.ReadAt(buffer, offset)
		return err
	})
	if isUnreadable {
		return count, fmt.Errorf("%w: %d bytes at offset %d stay unreadable on a working device: %w", ErrCorrupt, len(buffer), offset, err)
	}
	return count, err
}

// retryRead returns the last result of read. isUnreadable means that a media error recurred after each
// of readRetryDelays, although the device passed a probe before each attempt and after the last.
func (d *storeDirectory) retryRead(read func() error) (isUnreadable bool, err error) {
	err = read()
	for _, delay := range d.readRetryDelays {
		if !isMediaError(err) {
			break
		}
		time.Sleep(delay)
		isDeviceWorking := d.probeDevice() == nil
		if err = read(); !isDeviceWorking {
			return false, err
		}
	}
	return isMediaError(err) && d.probeDevice() == nil, err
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
	size, err := f.GetSize()
	if err != nil {
		return 0, err
	}
	end := min(offset+int64(len(buffer)), max(size, offset))
	getPart := func(sector int64) []byte {
		return buffer[max(sector, offset)-offset : min(sector+sectorSize, end)-offset]
	}
	var sectors []int64
	for sector := offset - offset%sectorSize; sector < end; sector += sectorSize {
		sectors = append(sectors, sector)
	}
	// The sectors share the retry delays, because a failed write can leave hundreds of them unreadable.
	failed := slices.DeleteFunc(slices.Clone(sectors), func(sector int64) bool { return f.unreadableOffsets[sector] })
	isUnreadable, err := f.directory.retryRead(func() (mediaErr error) {
		attempted := failed
		failed = nil
		for _, sector := range attempted {
			if _, err := f.File.ReadAt(getPart(sector), max(sector, offset)); isMediaError(err) {
				failed, mediaErr = append(failed, sector), err
			} else if err != nil {
				return err
			}
		}
		return mediaErr
	})
	if err != nil && !isUnreadable {
		return 0, err
	}
	for _, sector := range failed {
		f.unreadableOffsets[sector] = true
	}
	for _, sector := range sectors {
		if f.unreadableOffsets[sector] {
			rand.Read(getPart(sector))
		}
	}
	if count := int(end - offset); count < len(buffer) {
		return count, io.EOF
	}
	return len(buffer), nil
}
