package simulation

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/signature"
)

const (
	meshName    = "simulation"
	signerCount = 12
)

// All runs use the same keys, so they can share the results of Ed25519 operations.
var (
	meshAuthority = authority.Signer{Mesh: meshName, PrivateKey: derivePrivateKey("authority")}
	signers       = deriveSigners()

	statementCache    cache[statementID, certificate.Signature]
	verificationCache cache[string, bool]
)

// signerSet holds indexes into signers, not into a committee.
type signerSet = bitset.Set

type signer struct {
	id         string
	privateKey ed25519.PrivateKey
	publicKey  certificate.PublicKey
}

func derivePrivateKey(name string) ed25519.PrivateKey {
	seed := sha256.Sum256([]byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}

func deriveSigners() []signer {
	derived := make([]signer, signerCount)
	for index := range derived {
		id := fmt.Sprintf("signer-%d", index)
		privateKey := derivePrivateKey(id)
		derived[index] = signer{id, privateKey, certificate.PublicKey(privateKey.Public().(ed25519.PublicKey))}
	}
	return derived
}

func findSignerByKey(publicKey certificate.PublicKey) signerSet {
	return bitset.Only(slices.IndexFunc(signers, func(s signer) bool { return s.publicKey == publicKey }))
}

func findSignerByID(id string) signerSet {
	return bitset.Only(slices.IndexFunc(signers, func(s signer) bool { return s.id == id }))
}

// buildCommitteeUpdate declares members and registers them as a committee epoch.
func buildCommitteeUpdate(definition registry.Committee, members signerSet) *registry.Update {
	update := new(registry.Update)
	for index := range members.All() {
		definition.Members = append(definition.Members, signers[index].id)
		update.Lineage = append(update.Lineage, registry.Declaration{ID: signers[index].id, PublicKey: signers[index].publicKey})
	}
	update.Committees = append(update.Committees, definition)
	return update
}

// buildParentUpdate gives children a common parent.
func buildParentUpdate(parent string, children signerSet) *registry.Update {
	update := &registry.Update{Lineage: []registry.Declaration{{ID: parent}}}
	for index := range children.All() {
		update.Lineage = append(update.Lineage, registry.Declaration{ID: signers[index].id, Parents: []string{parent}})
	}
	return update
}

// submission describes a certificate in the model's terms.
type submission struct {
	key    certificate.Key
	digest certificate.Digest
	// Both sets hold members only. The signatures of forged do not verify.
	valid, forged signerSet
}

func (s submission) String() string {
	return fmt.Sprintf("%s digest %x signers %v", s.key, s.digest[:2], slices.Collect(s.valid.All()))
}

func buildDigest(number int) (digest certificate.Digest) {
	binary.BigEndian.PutUint16(digest[:], uint16(number))
	return digest
}

type statementID struct {
	signerIndex int
	key         certificate.Key
	digest      certificate.Digest
}

func (s submission) buildCertificate() certificate.Certificate {
	built := certificate.Certificate{Key: s.key, HeadDigest: s.digest}
	for index := range (s.valid | s.forged).All() {
		signed := statementCache.getValue(statementID{index, s.key, s.digest}, func() certificate.Signature {
			single := certificate.Certificate{Key: s.key, HeadDigest: s.digest}
			single.Sign(meshName, signers[index].privateKey)
			return single.Signatures[0]
		})
		if !s.valid.Has(index) {
			signed.Signature[0] ^= 1
		}
		built.Signatures = append(built.Signatures, signed)
	}
	return built
}

// cachingVerifier implements signature.BatchVerifier.
type cachingVerifier struct{ checkCount *int }

func (v cachingVerifier) VerifyBatch(checks []signature.Check) {
	*v.checkCount += len(checks)
	for index := range checks {
		check := &checks[index]
		check.Valid = verificationCache.getValue(string(check.PublicKey[:])+string(check.Signature[:])+string(check.Message),
			func() bool { return signature.Verify(check.PublicKey, check.Message, check.Signature) })
	}
}

// cache memoizes a pure function. It is safe for concurrent use.
type cache[K comparable, V any] struct{ values sync.Map }

func (c *cache[K, V]) getValue(key K, compute func() V) V {
	value, found := c.values.Load(key)
	if !found {
		value, _ = c.values.LoadOrStore(key, compute())
	}
	return value.(V)
}
