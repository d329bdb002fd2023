package loadgen

import (
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// Workload is one shard's signed requests. It does not depend on a running mesh.
type Workload struct {
	// History receives an operation for each request that is sent.
	History *history.History

	config                   Config
	warmUp, timed, followUps []request
	sprayCount               int // at the end of timed
	subjects                 []subject
	keys                     []disposableKey // by index in History.Lineage
	signatures               []certificate.SignatureBytes
}

// NewWorkload generates and signs the requests of config for the named mesh, with
// random keys.
func NewWorkload(mesh string, config Config) (*Workload, error) {
	return newWorkloadWithSecret(mesh, []byte(cryptorand.Text()), config)
}

// newWorkloadWithSecret derives the signers' keys from secret.
func newWorkloadWithSecret(mesh string, secret []byte, config Config) (*Workload, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	w := &Workload{config: config, History: &history.History{
		Mesh: mesh, RunID: chooseRunID(&config), ShardIndex: config.ShardIndex, ShardCount: config.ShardCount,
		Origin: time.Now(), Duration: config.Duration,
	}}
	w.planRequests()
	w.deriveKeys(secret)
	w.signSubjects()
	return w, nil
}

// chooseRunID returns the value from which all names follow. Shards
// agree on it, without a message, exactly if their settings are the same.
func chooseRunID(config *Config) string {
	source := fmt.Append(nil, rand.Uint64())
	if config.ShardCount > 1 {
		common := *config
		common.ShardIndex, common.StartAt = 0, config.StartAt.UTC()
		source = fmt.Append(nil, common)
	}
	hash := sha256.Sum256(source)
	return hex.EncodeToString(hash[:5])
}

func (w *Workload) planRequests() {
	config := &w.config
	population := newPopulation(config, w.History.RunID)
	conflicts := population.addConflicts(config)
	var sprayedCommittee int
	if config.Spray != SprayNone {
		sprayedCommittee = population.addContestedCommittee(allMembers)
	}
	population.addRolloverEpochs(config)

	planner := newPlanner(config, population)
	invalid := planner.planClonesAndForgeries()
	for _, c := range conflicts {
		if slices.Contains(c.shards[:], config.ShardIndex) {
			invalid = append(invalid, planner.planConflict(c)...)
		}
	}
	w.warmUp = planner.planSchedule(-config.WarmUp, config.WarmUp, nil)
	for index := range w.warmUp {
		w.warmUp[index].kind = history.KindUntimed
	}
	w.timed = planner.planSchedule(0, config.Duration, invalid)
	if config.Spray != SprayNone {
		spray := planner.planSpray(sprayedCommittee)
		w.timed, w.sprayCount = append(w.timed, spray...), len(spray)
	}
	w.subjects, w.followUps, w.History.Population = planner.subjects, planner.followUps, population.Population

	// Writing to the array now keeps its page faults out of the timed part.
	operations := make([]history.Operation, len(w.warmUp)+len(w.timed)+len(w.followUps))
	clear(operations)
	w.History.Operations = operations[:0]
}

func (w *Workload) deriveKeys(secret []byte) {
	w.keys = make([]disposableKey, len(w.History.Lineage))
	parallel.ProcessRanges(len(w.keys), func(start, end int) {
		for index := start; index < end; index++ {
			if declaration := &w.History.Lineage[index]; declaration.PublicKey != nil {
				w.keys[index] = deriveKey(secret, declaration.ID)
				copy(declaration.PublicKey, w.keys[index].publicKey[:])
			}
		}
	})
}

func (w *Workload) signSubjects() {
	var signatureCount uint32
	for index := range w.subjects {
		w.subjects[index].firstSignature = signatureCount
		signatureCount += uint32(w.subjects[index].signers.Count())
	}
	w.signatures = make([]certificate.SignatureBytes, signatureCount)
	parallel.ProcessRanges(len(w.subjects), func(start, end int) {
		signer := newBatchSigner()
		var message []byte
		for _, s := range w.subjects[start:end] {
			message = certificate.AppendSignedBytes(message[:0], w.History.Mesh,
				w.History.GetKey(s.committee, s.round), deriveDigest(s.committee, s.round, s.digest))
			next, members := s.firstSignature, w.History.Committees[s.committee].Members
			for member := range s.signers.All() {
				signer.signMessage(&w.signatures[next], &w.keys[members[member]], message)
				next++
			}
		}
	})
}

// deriveDigest returns a pseudorandom digest that starts with its ID.
func deriveDigest(committee uint32, round uint64, id history.DigestID) certificate.Digest {
	var input [16]byte
	binary.BigEndian.PutUint32(input[:], uint32(id))
	binary.BigEndian.PutUint32(input[4:], committee)
	binary.BigEndian.PutUint64(input[8:], round)
	digest := sha256.Sum256(input[:])
	copy(digest[:], input[:4])
	return digest
}

// BuildUpdate returns the lineage, and the epochs that are live at the start.
func (w *Workload) BuildUpdate() *registry.Update {
	update := &registry.Update{Committees: w.buildCommittees(w.listInitialCommittees())}
	for index, declaration := range w.History.Lineage {
		update.Lineage = append(update.Lineage, registry.Declaration{
			ID: declaration.ID, Parents: w.findIDs(declaration.Parents), PublicKey: w.keys[index].publicKey,
		})
	}
	return update
}

func (w *Workload) listInitialCommittees() []history.Committee {
	return w.History.Committees[:w.config.getFirstRolloverCommittee(w.History.Committees)]
}

func (w *Workload) buildCommittees(committees []history.Committee) (definitions []registry.Committee) {
	for _, committee := range committees {
		definitions = append(definitions, registry.Committee{
			Name: committee.Name, Epoch: committee.Epoch, Threshold: committee.Threshold,
			Members: w.findIDs(committee.Members), StripeCount: w.config.StripeCount,
		})
	}
	return definitions
}

// findIDs returns the IDs at indexes into History.Lineage.
func (w *Workload) findIDs(indexes []int) (ids []string) {
	for _, index := range indexes {
		ids = append(ids, w.History.Lineage[index].ID)
	}
	return ids
}

// fillCertificate overwrites output with the certificate of r. The signatures
// are in member order.
func (w *Workload) fillCertificate(output *certificate.Certificate, r *request) {
	s := &w.subjects[r.subject]
	output.Key = w.History.GetKey(s.committee, s.round)
	output.HeadDigest = deriveDigest(s.committee, s.round, s.digest+r.digestOffset)
	output.Signatures = output.Signatures[:0]
	members := w.History.Committees[s.committee].Members
	for member := range (r.valid | r.forged).All() {
		signature := certificate.Signature{
			PublicKey: w.keys[members[member]].publicKey,
			Signature: w.signatures[int(s.firstSignature)+(s.signers&(1<<member-1)).Count()],
		}
		if r.forged&(1<<member) != 0 {
			// R and S stay well-formed, so only the full verification rejects it.
			signature.Signature[32] ^= 1
		}
		output.Signatures = append(output.Signatures, signature)
	}
}

// recordAnswer stores the result of a certificate from fillCertificate. A signer
// entry that is missing, misplaced or of an unexpected status joins no set,
// which the checker reports.
func recordAnswer(operation *history.Operation, sent *certificate.Certificate, result *certificate.Result) {
	const unknownStatus = certificate.SignerStatusRevoked + 1
	var byStatus [unknownStatus + 1]history.Members
	index := 0
	for member := range (operation.Valid | operation.Forged).All() {
		if index < len(result.Signers) && result.Signers[index].PublicKey == sent.Signatures[index].PublicKey {
			byStatus[min(result.Signers[index].Status, unknownStatus)] |= 1 << member
		}
		index++
	}
	operation.Answer = history.Answer{
		Verdict: result.Verdict, Reason: result.Reason, HistoryIncomplete: result.HistoryIncomplete,
		Weight: uint8(result.Weight), Threshold: uint8(result.Threshold),
		Counted:          byStatus[certificate.SignerStatusCounted],
		SharedLineage:    byStatus[certificate.SignerStatusSharedLineage],
		Quarantined:      byStatus[certificate.SignerStatusQuarantined],
		EvidencePending:  byStatus[certificate.SignerStatusEvidencePending],
		InvalidSignature: byStatus[certificate.SignerStatusInvalidSignature],
		Revoked:          byStatus[certificate.SignerStatusRevoked],
	}
	for _, digest := range result.PossiblyAcceptedDigests {
		if id := history.DigestID(binary.BigEndian.Uint32(digest[:])); digest == deriveDigest(operation.Committee, operation.Round, id) {
			operation.PossiblyAccepted |= id.AsSet()
		} else {
			operation.PossiblyAccepted |= history.ForeignDigest
		}
	}
}
