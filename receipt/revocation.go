package receipt

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const maxRevocationDelay = time.Minute

// LoadRevokedNodes makes Check reject a vote that is dated after the removal of its key, according to
// the revoked-nodes.json at path. It replaces an earlier file, and must not run concurrently with Check.
func (c *Checker) LoadRevokedNodes(path string) (err error) {
	c.revoked, err = credentials.ReadRevokedNodesFile(path)
	return err
}

// loadRevokedNodesOfCA loads the file in the directory of caPath or, for a mesh's admin directory, in that mesh's client directory.
func (c *Checker) loadRevokedNodesOfCA(caPath string) error {
	directory, err := filepath.Abs(filepath.Dir(caPath))
	if err != nil {
		return err
	}
	err = c.LoadRevokedNodes(filepath.Join(directory, credentials.RevokedNodesFile))
	if errors.Is(err, fs.ErrNotExist) && filepath.Base(directory) == "admin" {
		err = c.LoadRevokedNodes(filepath.Join(directory, "..", "client", credentials.RevokedNodesFile))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// checkRemovals fails for a vote that is dated after its key's removal. keys has the key of each vote.
//
// A running node votes until its revocation reaches it, and such an acceptance is real. So one vote may be
// late by maxRevocationDelay, if at least two others are not. A replacement must read one of those owners.
func (c *Checker) checkRemovals(votes []certificate.ReceiptVote, keys []*nodeKey) error {
	allowsLateVote := len(votes) > 2
	for index, key := range keys {
		signedAt := votes[index].Time
		removedAt, isKnown := c.revoked.FindRemovalTime(key.node, key.generation, key.notBefore)
		switch {
		case !isKnown || !signedAt.After(removedAt):
		case allowsLateVote && signedAt.Sub(removedAt) <= maxRevocationDelay:
			allowsLateVote = false
		default:
			return fmt.Errorf("vote of %s: its time is %s, but its key of generation %d was revoked, replaced or retired at %s",
				key.node, signedAt.UTC().Format(time.RFC3339Nano), key.generation, removedAt.UTC().Format(time.RFC3339Nano))
		}
	}
	return nil
}
