package credentials

import (
	"crypto/tls"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// RevocationWatcher accumulates the revocations of every version of a directory's RevokedNodesFile that it reads.
// A missing, unreadable or older file clears none. It is safe for concurrent use.
type RevocationWatcher struct {
	directory   string
	revocations NodeRevocations

	mutex      sync.Mutex
	lastReload reload
}

// NewRevocationWatcher fails if directory has a RevokedNodesFile that is unreadable or invalid.
func NewRevocationWatcher(directory string) (*RevocationWatcher, error) {
	watcher := &RevocationWatcher{directory: directory}
	return watcher, watcher.Reload()
}

// Reload reads the file if it has changed or reloadInterval has passed, and returns the error of the latest read.
func (w *RevocationWatcher) Reload() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	file, _ := os.Stat(filepath.Join(w.directory, RevokedNodesFile)) // ReadRevokedNodes reports the error.
	if w.lastReload.isOutdated(file) {
		minGenerations, err := ReadRevokedNodes(w.directory)
		for name, minGeneration := range minGenerations {
			w.revocations.RevokeBelow(name, minGeneration)
		}
		w.lastReload = reload{time: time.Now(), file: file, err: err}
	}
	return w.lastReload.err
}

// LoadMinGenerations calls Reload, and returns the highest minimum key generation that each node has had in the file.
func (w *RevocationWatcher) LoadMinGenerations() map[string]topology.KeyGeneration {
	_ = w.Reload() // The earlier revocations stay in force.
	w.revocations.mutex.RLock()
	defer w.revocations.mutex.RUnlock()
	return maps.Clone(w.revocations.minGenerations)
}

// RestrictConfig returns a copy of a client's config whose handshakes call Reload, and reject the revoked keys.
func (w *RevocationWatcher) RestrictConfig(config *tls.Config) *tls.Config {
	restricted := w.revocations.RestrictConfig(config)
	verify := restricted.VerifyConnection
	restricted.VerifyConnection = func(state tls.ConnectionState) error {
		_ = w.Reload() // The earlier revocations stay in force.
		return verify(state)
	}
	return restricted
}
