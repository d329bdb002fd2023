package loadgen

import (
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// preciseTimer sleeps on a runtime timer. An idle Go process rounds those up to a millisecond,
// so a timerfd in Go's network poller wakes the process on time. A read deadline would do both,
// but each change of one makes the runtime scan all its timers, and each connection has a timer.
type preciseTimer struct {
	descriptor int
	file       *os.File
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	return &preciseTimer{descriptor: descriptor, file: os.NewFile(uintptr(descriptor), "timerfd")}, nil
}

func (t *preciseTimer) sleep(duration time.Duration) error {
	deadline, setting := time.Now().Add(duration), unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
	// An ordinary system call would wake the runtime's monitor thread.
	if _, _, errno := unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0); errno != 0 {
		return fmt.Errorf("timerfd_settime: %w", errno)
	}
	time.Sleep(time.Until(deadline))
	return nil
}

func (t *preciseTimer) close() { t.file.Close() }
