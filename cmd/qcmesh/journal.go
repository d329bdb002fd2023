package main

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
)

// journalGracePeriod is how long an interrupted watch goes on copying its proofs to the journal.
const journalGracePeriod = 5 * time.Second

// journalFollower runs completeJournal in the background: at its start, and after each request.
// It only warns: a read must work without an admin directory, with a read-only one, and while the registry group is down.
type journalFollower struct {
	requests    chan struct{}
	isRequested atomic.Bool
	background  sync.WaitGroup
}

func startJournalFollower(ctx context.Context, meshDirectory string, options admin.Options) *journalFollower {
	f := &journalFollower{requests: make(chan struct{}, 1)}
	f.requests <- struct{}{}
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(journalGracePeriod, cancel) })
	f.background.Go(func() {
		defer cancel()
		for range f.requests {
			runCtx, isRequested := ctx, f.isRequested.Load()
			if isRequested {
				runCtx = extended
			}
			if err := completeJournal(runCtx, meshDirectory, options); err != nil && (isRequested || ctx.Err() == nil) {
				printWarnings([]string{err.Error()})
			}
		}
	})
	return f
}

func (f *journalFollower) requestCompletion() {
	f.isRequested.Store(true)
	select {
	case f.requests <- struct{}{}:
	default:
	}
}

// close waits for the requested completions.
func (f *journalFollower) close() {
	close(f.requests)
	f.background.Wait()
}

func completeJournal(ctx context.Context, meshDirectory string, options admin.Options) error {
	authority, err := admin.OpenWithoutAuthorityKey(meshDirectory)
	if err != nil {
		return nil //nolint:nilerr // There is no journal without an admin directory.
	}
	defer authority.Close()
	authority.Options = options
	return authority.CopyRecentUpdates(ctx)
}
