package storage

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/internal/storage/aio"
)

// maxDirectSize bounds one write to a DirectFile.
const maxDirectSize = 64 << 10

// DirectFile is an open file whose writes are durable when they complete. One write at a time may be
// in flight. It is not safe for concurrent use.
type DirectFile interface {
	// SubmitWrite starts to write whole sectors, at most maxDirectSize bytes. It can wait for the file
	// system without a bound. After an error no write is in flight.
	//
	// The write must not extend the file: before Linux 6.7, ext4 could complete such a write before
	// the new size was durable (kernel commit 91562895f803).
	SubmitWrite(data []byte, offset int64) error
	// PollCompletion reports, without blocking, whether the write in flight has a result.
	PollCompletion() bool
	// TakeResult waits for the write in flight, and returns the number of bytes written.
	TakeResult() (int, error)
	// GetFallbackReason returns why SubmitWrite waits for the whole write, or nil if it does not.
	GetFallbackReason() error
	Close() error
}

// alignedFile is a file with O_DIRECT, and the page-aligned memory that its transfers require.
type alignedFile struct {
	file   *os.File
	memory []byte
	// directError is why the file was opened without O_DIRECT, or nil.
	directError error
}

// openAligned omits O_DIRECT if the file system lacks it, or if the device's sectors exceed sectorSize.
func openAligned(path string, flags, memorySize int) (alignedFile, error) {
	return openForTransferSize(path, flags, memorySize, sectorSize)
}

func openForTransferSize(path string, flags, memorySize, transferSize int) (f alignedFile, err error) {
	f.memory, err = unix.Mmap(-1, 0, memorySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return f, os.NewSyscallError("mmap", err)
	}
	f.file, err = os.OpenFile(path, flags|syscall.O_DIRECT, 0)
	if err == nil {
		// Only a transfer checks the alignment. Later transfers report all other errors.
		if _, probeErr := unix.Pread(int(f.file.Fd()), f.memory[:transferSize], 0); errors.Is(probeErr, syscall.EINVAL) {
			err = errors.Join(probeErr, f.file.Close())
		}
	}
	if errors.Is(err, syscall.EINVAL) {
		f.directError = &fs.PathError{Op: "O_DIRECT with 4 KiB sectors", Path: path, Err: syscall.EINVAL}
		f.file, err = os.OpenFile(path, flags, 0)
	}
	if err != nil {
		return f, errors.Join(err, unix.Munmap(f.memory))
	}
	return f, nil
}

func (f alignedFile) Close() error { return errors.Join(f.file.Close(), unix.Munmap(f.memory)) }

// directFile implements DirectFile with native asynchronous I/O. See journal/direct-commit.md.
type directFile struct {
	*aio.Context
	aligned alignedFile
}

// OpenDirect implements FS.
func (OSFS) OpenDirect(path string, completed aio.Event) (DirectFile, error) {
	aligned, err := openAligned(path, os.O_RDWR|syscall.O_DSYNC, maxDirectSize)
	if err != nil {
		return nil, err
	}
	return directFile{aio.New(completed), aligned}, nil
}

func (f directFile) SubmitWrite(data []byte, offset int64) error {
	sectors := f.aligned.memory[:len(data)]
	copy(sectors, data)
	return f.Context.SubmitWrite(f.aligned.file, sectors, offset)
}

func (f directFile) GetFallbackReason() error {
	return errors.Join(f.aligned.directError, f.GetSetupError())
}

func (f directFile) Close() error { return errors.Join(f.Context.Close(), f.aligned.Close()) }
