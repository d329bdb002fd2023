package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// lineWriter writes whole lines to a file, a pipe, a socket or a terminal.
type lineWriter struct{ *os.File }

// openLineWriter marks a regular file as in use for checkNoWatchAppends, and ends a partial line that a crash left in it.
func openLineWriter(file *os.File) (lineWriter, error) {
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return lineWriter{file}, err
	}
	_ = syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB) // The watch also runs on a file system without locks.
	if info.Size() > 0 && !hasFinalNewline(file, info.Size()) {
		_, err = file.WriteString("\n")
	}
	return lineWriter{file}, err
}

// hasFinalNewline reopens file, which is write-only. It returns false if that fails, because an empty line is harmless.
func hasFinalNewline(file *os.File, size int64) bool {
	reader, err := os.Open(fmt.Sprintf("/proc/self/fd/%d", file.Fd()))
	if err != nil {
		return false
	}
	defer reader.Close()
	last := make([]byte, 1)
	_, err = reader.ReadAt(last, size-1)
	return err == nil && last[0] == '\n'
}

// Write removes what a failed write has added to the end of a regular file.
func (w lineWriter) Write(line []byte) (int, error) {
	count, err := w.File.Write(line)
	if err == nil || count == 0 {
		return count, err
	}
	end, seekErr := w.Seek(0, io.SeekCurrent)
	if info, statErr := w.Stat(); seekErr != nil || statErr != nil || info.Size() != end {
		return count, err
	}
	return 0, errors.Join(err, w.Truncate(end-int64(count)))
}

// waitForDelivery syncs a file, or waits until the reader of a pipe or a socket has taken every line.
func (w lineWriter) waitForDelivery(ctx context.Context) error {
	info, err := w.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return cmp.Or(err, w.Sync())
	}
	isSocket, unreadCountRequest := info.Mode()&fs.ModeSocket != 0, uint(unix.TIOCINQ)
	if isSocket {
		unreadCountRequest = unix.SIOCOUTQ
	}
	for events := int16(0); ; {
		canceled := ctx.Err()
		unreadCount, err := unix.IoctlGetInt(int(w.Fd()), unreadCountRequest)
		if err != nil {
			return os.NewSyscallError("ioctl", err)
		}
		if unreadCount == 0 {
			// The end of a socket's reader discards the unread lines, but first sets an error on the socket.
			if events, err = w.pollReader(0); err != nil || !isSocket || events&unix.POLLERR == 0 {
				return err
			}
		}
		if events != 0 {
			return fmt.Errorf("the reader of %s has ended with unread lines: %w", w.Name(), syscall.EPIPE)
		}
		if canceled != nil {
			return canceled
		}
		const pollIntervalMs = 10
		if events, err = w.pollReader(pollIntervalMs); err != nil {
			return err
		}
	}
}

// pollReader requests no events, so it returns one only after the end of the last reader.
func (w lineWriter) pollReader(timeoutMs int) (events int16, err error) {
	descriptors := []unix.PollFd{{Fd: int32(w.Fd())}}
	for {
		if _, err := unix.Poll(descriptors, timeoutMs); !errors.Is(err, syscall.EINTR) {
			return descriptors[0].Revents, os.NewSyscallError("poll", err)
		}
	}
}

// checkNoWatchAppends fails if path is the output of a running watch, which would go on writing to a replaced file.
func checkNoWatchAppends(path string) error {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil //nolint:nilerr // The write creates the file, or reports the error.
	}
	defer file.Close()
	if errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK) {
		return fmt.Errorf("refusing to overwrite %s, which another process has locked, such as `qcmesh evidence watch`; choose another output path", path)
	}
	return nil
}
