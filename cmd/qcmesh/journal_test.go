package main

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// startFailingFollower returns once the first of failureCount failing completions has ended.
func startFailingFollower(t *testing.T, failureCount int32) (*journalFollower, *atomic.Int32) {
	attemptCount := new(atomic.Int32)
	follower := &journalFollower{complete: func(context.Context) error {
		if attemptCount.Add(1) <= failureCount {
			return errors.New("no majority answers")
		}
		return nil
	}}
	follower.start(t.Context())
	synctest.Wait()
	return follower, attemptCount
}

func TestJournalFollowerRepeatsAFailedCompletion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower, attemptCount := startFailingFollower(t, 10)
		time.Sleep(time.Minute)
		require.Equal(t, "attempts in the first minute", attemptCount.Load(), 7)
		time.Sleep(time.Hour)
		follower.close()
		require.Equal(t, "attempts until the first success", attemptCount.Load(), 11)
	})
}

func TestJournalFollowerRepeatsOnlyARequestedCompletionAtItsClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		follower, attemptCount := startFailingFollower(t, 10)
		follower.close()
		require.Equal(t, "attempts without a request", attemptCount.Load(), 1)

		follower, attemptCount = startFailingFollower(t, 10)
		follower.requestCompletion()
		follower.close()
		require.Equal(t, "attempts with a request", attemptCount.Load(), 3)
	})
}
