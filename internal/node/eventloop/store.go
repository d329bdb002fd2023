package eventloop

import (
	"errors"

	"github.com/wilhaven/qcmesh/internal/rpc/transport"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// committingStore is a host.Store whose commits the loop submits and collects itself.
type committingStore struct {
	*storage.Store
	committer *storage.Committer
	poller    *transport.Poller
	// isSignaled means that the committer's descriptor has reported an event.
	isSignaled, isClosed bool
}

func (l *Loop) openStore(onFailure func(error)) (*committingStore, error) {
	inner, err := storage.Open(l.Node.DataDirectory, storage.Options{FS: l.FileSystem, OnFailure: onFailure})
	if err != nil {
		return nil, err
	}
	s := &committingStore{Store: inner, poller: l.poller}
	s.committer, err = inner.NewCommitter()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	if err := l.poller.WatchDescriptor(s.committer.GetDescriptor(), func() { s.isSignaled = true }); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Commit implements host.Store.
func (s *committingStore) Commit() {
	if !s.isClosed {
		s.committer.Submit()
	}
}

// collectCommit returns the end of the durable writes if it may have moved, and otherwise zero.
func (s *committingStore) collectCommit() storage.Position {
	if !s.isSignaled || s.isClosed {
		return 0
	}
	s.isSignaled = false
	end, _ := s.committer.Collect() // Options.OnFailure reports the error.
	return end
}

// Close releases the store.
func (s *committingStore) Close() error {
	s.isClosed = true
	s.poller.UnwatchDescriptor(s.committer.GetDescriptor())
	return s.Store.Close()
}
