// Package precheck is an owner's side of requests whose signatures the client has checked. It chooses
// the requests that the owner checks anyway, and authenticates the records that the others have left.
// journal/decisions/client-prechecks.md has the safety argument and the measurements.
package precheck

import (
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// SampleDivisor is the mean number of requests per sample, and so of the forged records that an identity can store.
	SampleDivisor = 64
	// DatingInterval is how far an epoch's last verified mark may precede its last unverified one. Retention dates epochs by verified marks.
	DatingInterval = time.Minute
)

// Treatment is what an owner does with a request's signatures.
type Treatment uint8

const (
	// Verify checks them, and stores a verified record.
	Verify Treatment = iota
	// Sample checks them, but may store an unverified record, so that it equals those of the other owners.
	Sample
	// Skip does not check them, unless the request turns out to need more than an unverified record.
	Skip
)

// Stats describes the prechecked requests since the verifier's start.
type Stats struct {
	// UncheckedVoteCount counts the endorsements without a check of the signatures.
	UncheckedVoteCount uint64
	// ForgerCount is the number of identities that have sent an invalid signature as prechecked.
	ForgerCount int
}

// Auditor belongs to the event loop.
type Auditor struct {
	host     *host.Host
	verifier signature.BatchVerifier
	// forgers has at most one element per identity that the CA has issued.
	forgers map[string]bool
	// datedEpochs has the IDs of the epochs with a new verified mark in the interval from intervalStart.
	datedEpochs        map[uint32]bool
	intervalStart      time.Time
	uncheckedVoteCount uint64
}

// NewAuditor returns an auditor that knows no forger.
func NewAuditor(h *host.Host, verifier signature.BatchVerifier) *Auditor {
	return &Auditor{host: h, verifier: verifier, forgers: make(map[string]bool), datedEpochs: make(map[uint32]bool)}
}

// ChooseTreatment is for a prechecked request of client in the epoch with epochID.
func (a *Auditor) ChooseTreatment(client string, epochID uint32) Treatment {
	a.advanceInterval()
	switch {
	case a.forgers[client], !a.datedEpochs[epochID]:
		return Verify
	case a.host.Random.IntN(SampleDivisor) == 0:
		return Sample
	}
	return Skip
}

// advanceInterval aligns intervals on the clock, so that most owners verify the same certificate.
func (a *Auditor) advanceInterval() {
	if start := a.host.Now.Truncate(DatingInterval); !start.Equal(a.intervalStart) {
		a.intervalStart = start
		clear(a.datedEpochs)
	}
}

// RecordVerifiedMark notes that this owner has just written a new, verified mark in the epoch with epochID.
func (a *Auditor) RecordVerifiedMark(epochID uint32) {
	a.advanceInterval()
	a.datedEpochs[epochID] = true
}

// RecordUncheckedVote counts toward Stats.
func (a *Auditor) RecordUncheckedVote() { a.uncheckedVoteCount++ }

// GetStats returns the current values.
func (a *Auditor) GetStats() Stats { return Stats{a.uncheckedVoteCount, len(a.forgers)} }

// IsForger reports whether ReportForgery has named client.
func (a *Auditor) IsForger(client string) bool { return a.forgers[client] }

// ReportForgery has all later requests of client checked.
func (a *Auditor) ReportForgery(client string, key certificate.Key) {
	if !a.forgers[client] {
		a.forgers[strings.Clone(client)] = true
		a.host.Logger.Warn("a client sent an invalid signature as prechecked; all of its requests are now checked",
			"client", client, "committee", key.Committee, "epoch", key.Epoch, "round", key.Round)
	}
}

// Authenticate is stored.Authenticate for the value at key. The statements in verified need no check.
func (a *Auditor) Authenticate(key storage.Key, stored *record.Stored, verified ...record.StatementSet) *record.Record {
	return stored.Authenticate(func(set *record.StatementSet) bool {
		epoch := a.host.FindEpoch(key)
		if epoch == nil || epoch.IsPruned(key.Round) {
			return false
		}
		if slices.ContainsFunc(verified, func(known record.StatementSet) bool { return known.Contains(set) }) {
			return true
		}
		isAuthentic := IsAuthentic(a.verifier, a.host.Genesis.Anchor.Mesh, epoch, key.Round, set)
		if !isAuthentic {
			a.ReportForgery(stored.Record.Marks[0].Client, certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: key.Round})
		}
		return isAuthentic
	})
}
