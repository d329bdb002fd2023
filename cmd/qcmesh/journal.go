package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os/signal"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	// journalGracePeriod is how long an interrupted watch goes on copying its proofs to the journal.
	journalGracePeriod = 5 * time.Second
	// The delay before the repetition of a failed completion doubles between these bounds.
	minJournalRetryDelay, maxJournalRetryDelay = time.Second, 16 * time.Second
)

// journalFollower completes the journal in the background: at its start, after each request, and again after a failure.
// It only warns: a read must work without an admin directory, with a read-only one, and while the registry group is down.
type journalFollower struct {
	complete    func(context.Context) error
	requests    chan struct{}
	isRequested atomic.Bool
	background  sync.WaitGroup
}

func startJournalFollower(ctx context.Context, meshDirectory string, options meshclient.Options) *journalFollower {
	f := &journalFollower{complete: func(ctx context.Context) error { return completeJournal(ctx, meshDirectory, options) }}
	f.start(ctx)
	return f
}

func (f *journalFollower) start(ctx context.Context) {
	f.requests = make(chan struct{}, 1)
	f.requests <- struct{}{}
	f.background.Go(func() { f.serveRequests(ctx) })
}

func (f *journalFollower) serveRequests(ctx context.Context) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(journalGracePeriod, cancel) })()
	var retry <-chan time.Time // It is nil unless the last completion failed.
	retryDelay := minJournalRetryDelay
	for isOpen := true; isOpen; {
		isRetry := false
		select {
		case _, isOpen = <-f.requests:
		case <-retry:
			isRetry = true
		}
		runCtx, isRequested := ctx, f.isRequested.Load()
		if !isOpen && (retry == nil || !isRequested || extended.Err() != nil) {
			return
		}
		if isRequested {
			runCtx = extended
		}
		err := f.complete(runCtx)
		if err == nil {
			retry, retryDelay = nil, minJournalRetryDelay
			continue
		}
		if !isRetry && (isRequested || ctx.Err() == nil) {
			printWarnings([]string{err.Error()})
		}
		retry, retryDelay = time.After(retryDelay), min(2*retryDelay, maxJournalRetryDelay)
	}
}

// requestCompletion follows a read that returned proofs.
func (f *journalFollower) requestCompletion() {
	signal.Ignore(syscall.SIGPIPE) // The end of the output's reader must let close finish.
	f.isRequested.Store(true)
	select {
	case f.requests <- struct{}{}:
	default:
	}
}

// close waits for the requested completions, and repeats the last one once if it failed.
func (f *journalFollower) close() {
	close(f.requests)
	f.background.Wait()
}

// saveProofs must precede the output of proofs. A kill of the command and a rollback of all machines then lose none of them.
func saveProofs(meshDirectory string, proofs []*qcmeshv1.Evidence) {
	if len(proofs) > 0 {
		saveToJournal(meshDirectory, func(journal *admin.Admin) error { return journal.SaveProofs(proofs) })
	}
}

// saveToJournal only warns, because the output that follows may then be the only copy of a proof.
func saveToJournal(meshDirectory string, save func(*admin.Admin) error) {
	if !meshdirectory.HasAdminDirectory(meshDirectory) {
		return
	}
	journal, err := admin.OpenOffline(meshDirectory)
	if err == nil {
		err = save(journal)
	}
	if err != nil {
		printWarnings([]string{fmt.Sprintf("the journal may lack the proofs in this output, so keep it: %v", err)})
	}
}

func completeJournal(ctx context.Context, meshDirectory string, options meshclient.Options) error {
	authority, err := admin.OpenWithoutAuthorityKey(meshDirectory)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil // Only an administrator has a journal.
	}
	if err != nil {
		return fmt.Errorf("the journal may lack recent updates: %w", err)
	}
	defer authority.Close()
	authority.Options = options
	return authority.CopyRecentUpdates(ctx)
}
