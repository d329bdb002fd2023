package receipt

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

const (
	maxRevocationDelay = time.Minute
	minTimelyVoteCount = 2
)

// ErrMissingRevocations is wrapped by the error for every receipt while a checker lacks the revoked-nodes.json that its CA file requires.
var ErrMissingRevocations = errors.New("the mesh has revoked node keys, and " + credentials.RevokedNodesFile + " is missing")

// LoadRevokedNodes makes Check reject a vote that is dated after the removal of its key, according to the revoked-nodes.json
// at path. The revocations of earlier files stay in force, also after an error. It must not run concurrently with Check.
func (c *Checker) LoadRevokedNodes(path string) error {
	file, err := credentials.ReadRevokedNodesFile(path)
	if err == nil {
		c.addRevocations(file)
	}
	return err
}

func (c *Checker) addRevocations(file credentials.RevokedNodes) {
	c.revoked.Join(file)
	c.missingRevocations = nil
}

// loadRevokedNodesOfCA loads the file in the directory of caPath and, for a mesh's admin directory, that in the mesh's client directory.
func (c *Checker) loadRevokedNodesOfCA(caPath string, trust *credentials.Trust) error {
	directory, err := filepath.Abs(filepath.Dir(caPath))
	if err != nil {
		return err
	}
	if trust.HasRevocationNotice {
		c.missingRevocations = fmt.Errorf("%w: put the current one beside %s", ErrMissingRevocations, caPath)
	}
	directories := []string{directory}
	if filepath.Base(directory) == "admin" {
		directories = append(directories, filepath.Join(directory, "..", "client"))
	}
	for _, directory := range directories {
		file, isPresent, err := credentials.FindRevokedNodesFile(directory)
		if err != nil {
			return err
		}
		if isPresent {
			c.addRevocations(file)
		}
	}
	return nil
}

// datedVote is a vote with the removal of its key, if isRemoved is set.
type datedVote struct {
	key       *nodeKey
	removal   credentials.Removal
	isRemoved bool
	// signedAt is the vote's time without the clock lead that its machine had at the removal.
	signedAt time.Time
}

func (v datedVote) isRemovedBefore(instant time.Time) bool {
	return v.isRemoved && v.removal.Time.Before(instant)
}

// checkRemovals fails for a vote that was signed after its key's removal. keys has the key of each vote.
func (c *Checker) checkRemovals(votes []certificate.ReceiptVote, keys []*nodeKey) error {
	if c.missingRevocations != nil {
		return c.missingRevocations
	}
	var late, timely []datedVote
	for index, key := range keys {
		vote := datedVote{key: key}
		vote.removal, vote.isRemoved = c.revoked.FindRemoval(key.node, key.generation, key.notBefore)
		vote.signedAt = votes[index].Time.Add(-vote.removal.ClockLead)
		if vote.isRemovedBefore(vote.signedAt) {
			late = append(late, vote)
		} else {
			timely = append(timely, vote)
		}
	}
	if len(late) == 0 || len(late) == 1 && isLateVoteReal(late[0], timely) {
		return nil
	}
	failures := make([]string, len(late))
	for index, vote := range late {
		failures[index] = vote.describeLateness()
	}
	return fmt.Errorf("%s; only one such vote is allowed, if it or %d votes of keys that were still valid at its time follow the removal by at most %s",
		strings.Join(failures, "; "), minTimelyVoteCount, maxRevocationDelay)
}

// isLateVoteReal reports whether the only late vote of a receipt belongs to a real acceptance.
//
// A running node votes until its revocation reaches it, so the vote may be late by maxRevocationDelay. A replacement must read
// one of the timely owners. If the vote is later still, their times can show that its clock was ahead. Their keys must then be
// valid at its time too, so that one correct clock among removed machines still makes their receipt invalid.
func isLateVoteReal(late datedVote, timely []datedVote) bool {
	deadline, witnessCount := late.removal.Time.Add(maxRevocationDelay), 0
	if !late.signedAt.After(deadline) {
		return len(timely) >= minTimelyVoteCount
	}
	for _, vote := range timely {
		if vote.isRemovedBefore(late.signedAt) {
			return false
		}
		if !vote.signedAt.After(deadline) {
			witnessCount++
		}
	}
	return witnessCount >= minTimelyVoteCount
}

// describeLateness says whether a wrong clock can explain the time of a late vote.
func (v datedVote) describeLateness() string {
	delay := v.signedAt.Sub(v.removal.Time).Round(time.Microsecond)
	cause := fmt.Sprintf("its clock was not measured then, so either it voted after the removal, or that clock was at least %s ahead", delay)
	if v.removal.IsClockMeasured {
		cause = fmt.Sprintf("its clock was then %s ahead, so it voted %s after the removal, unless that clock had been set back since the vote", v.removal.ClockLead, delay)
	}
	return fmt.Sprintf("vote of %s: its time is %s, but its key of generation %d was revoked, replaced or retired at %s (%s)", v.key.node,
		v.signedAt.Add(v.removal.ClockLead).UTC().Format(time.RFC3339Nano), v.key.generation, v.removal.Time.UTC().Format(time.RFC3339Nano), cause)
}
