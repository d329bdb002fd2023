package loadgen

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a timerfd and on a runtime timer at once. An idle Go
// process rounds its timers up to a millisecond, and a busy one polls its file
// descriptors as rarely as every 10 ms.
type preciseTimer struct {
	descriptor int
	file       *os.File
	buffer     [8]byte
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t *preciseTimer) sleep(duration time.Duration) error {
	if err := unix.TimerfdSettime(t.descriptor, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}, nil); err != nil {
		return fmt.Errorf("timerfd_settime: %w", err)
	}
	if err := t.file.SetReadDeadline(time.Now().Add(duration)); err != nil {
		return err
	}
	if _, err := t.file.Read(t.buffer[:]); !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

func (t *preciseTimer) close() { t.file.Close() }
