package uring

import (
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// submitters has the ID of the submitting thread of each write in flight, in any ring.
var submitters struct {
	sync.Mutex
	threadIDs []int
}

func addSubmitter(threadID int) {
	submitters.Lock()
	defer submitters.Unlock()
	submitters.threadIDs = append(submitters.threadIDs, threadID)
}

func removeSubmitter(threadID int) {
	submitters.Lock()
	defer submitters.Unlock()
	if index := slices.Index(submitters.threadIDs, threadID); index >= 0 {
		submitters.threadIDs = slices.Delete(submitters.threadIDs, index, index+1)
	}
}

func isOnSubmittingThread() bool {
	submitters.Lock()
	defer submitters.Unlock()
	return len(submitters.threadIDs) > 0 && slices.Contains(submitters.threadIDs, unix.Gettid())
}

// RunBlocking runs call, which may wait for a disk, on a thread that has no write in flight.
//
// The kernel completes a write on the thread that submitted it, and cannot do so while that thread
// waits for a disk. Go gives the thread to other goroutines as soon as the submitter waits.
// See journal/decisions/direct-commit.md.
func RunBlocking(call func() error) error {
	// The lock keeps other goroutines off this thread: those that would submit, and the one below.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if !isOnSubmittingThread() {
		return call()
	}
	result := make(chan error, 1)
	go func() { result <- RunBlocking(call) }()
	return <-result
}
