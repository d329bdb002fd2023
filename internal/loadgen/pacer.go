package loadgen

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// minSleep bounds the wake-ups of one pacer at 10,000 a second.
	minSleep = 100 * time.Microsecond
	// maxSleep bounds how long a pacer takes to notice cancellation.
	maxSleep = 100 * time.Millisecond
)

// Pace calls send for each index below count, in order, at start plus the index's
// offset. It is open-loop: after a late call it catches up, and skips nothing.
func Pace(ctx context.Context, start time.Time, count int, getOffset func(index int) time.Duration, send func(index int)) error {
	timer, err := newPreciseTimer()
	if err != nil {
		return err
	}
	defer timer.file.Close()
	for index := 0; index < count && ctx.Err() == nil; {
		elapsed := time.Since(start)
		if remaining := getOffset(index) - elapsed; remaining > 0 {
			if err := timer.sleep(min(max(remaining, minSleep), maxSleep)); err != nil {
				return err
			}
		}
		for ; index < count && getOffset(index) <= elapsed; index++ {
			send(index)
		}
	}
	return ctx.Err()
}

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
