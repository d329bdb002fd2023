package interfaces

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"runtime"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
)

// committeesPerShape keeps each signer's refusals within its quota of new keys.
const committeesPerShape = 100

// shape is the size of a certificate. Its committee's threshold is memberCount,
// and signatures beyond memberCount are duplicates.
type shape struct{ memberCount, signatureCount int }

var (
	smallShape   = shape{7, 7}
	largeShape   = shape{certificate.MaxMembers, certificate.MaxMembers}
	maximumShape = shape{certificate.MaxMembers, certificate.MaxSignatures}
)

func (s shape) formatRowName(subject string) string {
	return fmt.Sprintf("%s, %d signatures", subject, s.signatureCount)
}

func (s shape) getRelativeCost() int { return s.signatureCount / smallShape.signatureCount }

type committee struct {
	name string
	keys []ed25519.PrivateKey
}

// workload is a set of committees of independent signers.
type workload struct {
	shape
	committees []committee
}

func (b *benchmark) buildWorkload(size shape, committeeCount int) (workload, *registry.Update) {
	built, update := workload{shape: size}, new(registry.Update)
	for range committeeCount {
		b.committeeCount++
		added := committee{name: fmt.Sprintf("bench-%d", b.committeeCount)}
		definition := registry.Committee{Name: added.name, Epoch: 1, Threshold: size.memberCount}
		for index := range size.memberCount {
			id := fmt.Sprintf("%s/signer-%d", added.name, index)
			added.keys, definition.Members = append(added.keys, registrytest.DerivePrivateKey(id)), append(definition.Members, id)
			update.Lineage = append(update.Lineage, registry.Declaration{ID: id, PublicKey: registrytest.DerivePublicKey(id)})
		}
		built.committees, update.Committees = append(built.committees, added), append(update.Committees, definition)
	}
	return built, update
}

func (b *benchmark) registerWorkload(ctx context.Context, size shape, committeeCount int) (workload, error) {
	built, update := b.buildWorkload(size, committeeCount)
	_, err := b.admin.Apply(ctx, update)
	return built, err
}

func (b *benchmark) registerWarmWorkload(ctx context.Context, size shape) (workload, error) {
	registered, err := b.registerWorkload(ctx, size, min(committeesPerShape, b.RequestCount))
	if err != nil {
		return workload{}, err
	}
	return registered, b.fillSignatureCaches(ctx, registered)
}

// fillSignatureCaches makes every owner build the tables of the committees' keys.
func (b *benchmark) fillSignatureCaches(ctx context.Context, w workload) error {
	const requestsPerCommittee = 4
	signed := b.signCertificates(w, requestsPerCommittee*len(w.committees))
	for node := range meshdirectory.DefaultReplicas {
		if err := b.storeCertificates(ctx, node, signed); err != nil {
			return err
		}
	}
	return nil
}

// signCertificates returns valid certificates for new keys, of the committees in round robin.
func (b *benchmark) signCertificates(w workload, count int) []*certificate.Certificate {
	b.roundCount += count
	return w.signRounds(b.roundCount-count, count)
}

// signRounds signs a random digest for each of count rounds.
func (w workload) signRounds(firstRound, count int) []*certificate.Certificate {
	certificates := make([]*certificate.Certificate, count)
	signing := load{count, func(_, index int) error {
		signers := w.committees[index%len(w.committees)]
		signed := &certificate.Certificate{Key: certificate.Key{Committee: signers.name, Epoch: 1, Round: uint64(firstRound + index)}}
		rand.Read(signed.HeadDigest[:])
		for _, key := range signers.keys {
			signed.Sign(meshdirectory.DefaultMesh, key)
		}
		signed.Signatures = append(signed.Signatures, signed.Signatures[:w.signatureCount-w.memberCount]...)
		certificates[index] = signed
		return nil
	}}
	_, _ = signing.runWorkers(runtime.GOMAXPROCS(0), 0) // signing cannot fail
	return certificates
}

// checkFunc returns an error unless result is the right answer to signed.
type checkFunc func(signed *certificate.Certificate, result *certificate.Result) error

// newResultCheck expects reason, and one of statuses for each member's first signature.
func newResultCheck(reason certificate.Reason, statuses ...certificate.SignerStatus) checkFunc {
	verdict := certificate.VerdictRefuse
	if reason == certificate.ReasonQuorumMet {
		verdict = certificate.VerdictAccept
	}
	return func(signed *certificate.Certificate, result *certificate.Result) error {
		weight := 0
		if statuses[0] == certificate.SignerStatusCounted {
			weight = min(len(signed.Signatures), certificate.MaxMembers)
		}
		if result.Verdict != verdict || result.Reason != reason || result.Weight != weight || len(result.Signers) != len(signed.Signatures) {
			return fmt.Errorf("%s: result is %+v, expected %s (%s) with weight %d and %d signers",
				signed.Key, result, verdict, reason, weight, len(signed.Signatures))
		}
		expected := statuses
		for index, signer := range result.Signers {
			if index == certificate.MaxMembers {
				expected = []certificate.SignerStatus{certificate.SignerStatusDuplicate}
			}
			if publicKey := signed.Signatures[index].PublicKey; signer.PublicKey != publicKey || !slices.Contains(expected, signer.Status) {
				return fmt.Errorf("%s: signers[%d] is %+v, expected key %s and a status in %v", signed.Key, index, signer, publicKey, expected)
			}
		}
		return nil
	}
}

var checkAccepted = newResultCheck(certificate.ReasonQuorumMet, certificate.SignerStatusCounted)

// newVerifyLoad sends each certificate once. Workers are spread over connections.
func newVerifyLoad(certificates []*certificate.Certificate, check checkFunc, connections ...verifyFunc) load {
	return load{len(certificates), func(workerIndex, requestIndex int) error {
		result, err := connections[workerIndex%len(connections)](certificates[requestIndex])
		if err != nil {
			return err
		}
		return check(certificates[requestIndex], result)
	}}
}

// storeCertificates has node accept certificates, untimed.
func (b *benchmark) storeCertificates(ctx context.Context, node int, certificates []*certificate.Certificate) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	verify, err := newFrameConnector(node)(b, ctx)
	if err != nil {
		return err
	}
	return acceptCertificates(verify, certificates)
}

func acceptCertificates(verify verifyFunc, certificates []*certificate.Certificate) error {
	_, err := newVerifyLoad(certificates, checkAccepted, verify).runWorkers(highConcurrency, 0)
	return err
}
