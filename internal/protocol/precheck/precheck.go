// Package precheck is an owner's side of requests whose signatures the client has checked. It chooses
// the requests that the owner checks anyway, and authenticates the records that the others have left.
// journal/decisions/client-prechecks.md has the safety argument and the measurements.
package precheck

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// SampleDivisor is the mean number of requests per sample, and so of the forged records that an identity can store.
	SampleDivisor = 64
	// DatingInterval is how far an epoch's last verified mark may precede its last unverified one. Retention dates epochs by verified marks.
	DatingInterval = time.Minute
	// MaxRoundLeadPerStripe, times an epoch's stripe count, is how far an unchecked round may exceed an authentic one.
	// A recovering owner must copy each key up to its epoch's highest stored round before it votes on it.
	MaxRoundLeadPerStripe = 64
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

// Stats describes the prechecked requests.
type Stats struct {
	// UncheckedVoteCount counts the endorsements without a check of the signatures since the verifier's start.
	UncheckedVoteCount uint64
	// ForgerCount is the number of identities that were caught in the last ForgerDuration.
	ForgerCount int
}

// Auditor belongs to the event loop.
type Auditor struct {
	host     *host.Host
	verifier signature.BatchVerifier
	forgers  *forgerList
	// checkedRounds has, by ID, the epochs with a new verified mark in the interval from
	// intervalStart, and the highest round of each that this owner has since checked and endorsed.
	checkedRounds      map[uint32]uint64
	intervalStart      time.Time
	uncheckedVoteCount uint64
}

// NewAuditor loads the identities that earlier starts have caught.
func NewAuditor(h *host.Host, verifier signature.BatchVerifier) *Auditor {
	return &Auditor{host: h, verifier: verifier, forgers: loadForgerList(h), checkedRounds: make(map[uint32]uint64)}
}

// ChooseTreatment is for a prechecked request of client for round of epoch.
func (a *Auditor) ChooseTreatment(client string, epoch *registry.Epoch, round uint64) Treatment {
	a.advanceInterval()
	switch checkedRound, isDated := a.checkedRounds[epoch.ID]; {
	case a.IsForger(client), !isDated:
		return Verify
	case round > checkedRound && round-checkedRound > MaxRoundLeadPerStripe*uint64(len(epoch.Stripes)):
		return Sample
	case a.host.Random.IntN(SampleDivisor) == 0:
		return Sample
	}
	return Skip
}

// advanceInterval aligns intervals on the clock, so that most owners verify the same certificate.
func (a *Auditor) advanceInterval() {
	if start := a.host.Now.Truncate(DatingInterval); !start.Equal(a.intervalStart) {
		a.intervalStart = start
		clear(a.checkedRounds)
	}
}

// RecordVerifiedMark notes that this owner has just written a new, verified mark at key.
func (a *Auditor) RecordVerifiedMark(key storage.Key) {
	a.advanceInterval()
	a.checkedRounds[key.Space] = max(a.checkedRounds[key.Space], key.Round)
}

// RecordSample notes that this owner has checked and endorsed a certificate at key.
func (a *Auditor) RecordSample(key storage.Key) {
	if checkedRound, isDated := a.checkedRounds[key.Space]; isDated {
		a.checkedRounds[key.Space] = max(checkedRound, key.Round)
	}
}

// RecordUncheckedVote counts toward Stats.
func (a *Auditor) RecordUncheckedVote() { a.uncheckedVoteCount++ }

// GetStats returns the current values.
func (a *Auditor) GetStats() Stats { return Stats{a.uncheckedVoteCount, a.forgers.countClients()} }

// IsForger reports whether ReportForgery has named client in the last ForgerDuration.
func (a *Auditor) IsForger(client string) bool { return a.forgers.hasClient(client) }

// ReportForgery has all requests of client checked for ForgerDuration.
func (a *Auditor) ReportForgery(client string, key certificate.Key) {
	if !a.IsForger(client) {
		a.forgers.addClient(client)
		a.host.Logger.Warn("a client sent an invalid signature as prechecked; all of its requests are checked for a day",
			"client", client, "committee", key.Committee, "epoch", key.Epoch, "round", key.Round)
	}
}

// Flush writes the identities that ReportForgery has added since the last call. No other method writes to the store.
func (a *Auditor) Flush() { a.forgers.saveClients() }

// Authenticate is stored.Authenticate for the value at key. The statements in verified need no check.
func (a *Auditor) Authenticate(key storage.Key, stored *record.Stored, verified ...record.StatementSet) *record.Record {
	return stored.Authenticate(func(set *record.StatementSet) bool {
		epoch := a.host.FindEpoch(key)
		if epoch == nil || epoch.IsPruned(key.Round) {
			return false
		}
		claims := []Claim{{Epoch: epoch, Round: key.Round, Set: set}}
		for index := range verified {
			claims[0].Verified |= verified[index].FindEqualStatements(set)
		}
		if claims[0].Verified == set.Members {
			return true
		}
		if CheckClaims(a.verifier, a.host.Genesis.Anchor.Mesh, claims); !claims[0].IsAuthentic {
			a.ReportForgery(stored.Record.Marks[0].Client, certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: key.Round})
		}
		return claims[0].IsAuthentic
	})
}
