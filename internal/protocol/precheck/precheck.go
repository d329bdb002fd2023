// Package precheck is an owner's side of requests whose signatures the client has checked. It chooses
// the requests that the owner checks anyway, and authenticates the records that the others have left.
// journal/decisions/client-prechecks.md has the safety argument and the measurements.
package precheck

import (
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/signature"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// SampleDivisor is the mean number of requests per sample, and so of the forged records that an identity can store.
	SampleDivisor = 64
	// DatingInterval is how far an epoch's last verified mark may precede its last unverified one. Retention dates epochs by verified marks.
	DatingInterval = time.Minute
	// restoreClockTolerance is how far the clock that chose a restore's ID may be behind the owners'.
	restoreClockTolerance = time.Hour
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

// Auditor belongs to the event loop, except for IsForgery.
type Auditor struct {
	host     *host.Host
	verifier signature.BatchVerifier
	mesh     string
	forgers  *forgerList
	// datedEpochs has the IDs of the epochs with a new verified mark in the interval from intervalStart.
	datedEpochs        map[uint32]bool
	intervalStart      time.Time
	uncheckedVoteCount uint64
}

// NewAuditor loads the identities that earlier starts have caught.
func NewAuditor(h *host.Host, verifier signature.BatchVerifier) *Auditor {
	return &Auditor{host: h, verifier: verifier, mesh: h.Genesis.Anchor.Mesh, forgers: loadForgerList(h), datedEpochs: make(map[uint32]bool)}
}

// ChooseTreatment is for a prechecked request of client in epoch.
func (a *Auditor) ChooseTreatment(client string, epoch *registry.Epoch) Treatment {
	a.advanceInterval()
	switch {
	case a.IsForger(client), !a.datedEpochs[epoch.ID]:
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

// RecordVerifiedMark notes that this owner has just written a new, verified mark at key.
func (a *Auditor) RecordVerifiedMark(key storage.Key) {
	a.advanceInterval()
	a.datedEpochs[key.Space] = true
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
		if CheckClaims(a.verifier, a.mesh, claims); !claims[0].IsAuthentic && a.followsRestore(&stored.Record.Marks[0]) {
			a.ReportForgery(stored.Record.Marks[0].Client, certificate.Key{Committee: epoch.Name, Epoch: epoch.Number, Round: key.Round})
		}
		return claims[0].IsAuthentic
	})
}

// followsRestore reports whether mark is later than the last restore of the registry group. That restore may have given the
// epoch ID of an earlier, salvaged record to another epoch, under which an honest client's signatures are invalid.
func (a *Auditor) followsRestore(mark *record.Mark) bool {
	restoreID := a.host.Registry.Groups.GetRestoreID(topology.RegistryGroup) // in Unix nanoseconds
	return restoreID == 0 || mark.UnixMilli > restoreID/uint64(time.Millisecond)+uint64(restoreClockTolerance.Milliseconds())
}

// IsForgery reports whether value, which a store has for round of epoch, is an unverified record with an invalid signature.
// It may run on any goroutine.
func (a *Auditor) IsForgery(epoch *registry.Epoch, round uint64, value []byte) bool {
	var stored record.Stored
	if codec.Decode(value, &stored) != nil || !stored.IsUnverified {
		return false
	}
	claims := []Claim{{Epoch: epoch, Round: round, Set: &stored.Record.Sets[0]}}
	CheckClaims(a.verifier, a.mesh, claims)
	return !claims[0].IsAuthentic
}
