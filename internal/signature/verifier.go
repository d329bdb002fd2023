package signature

import (
	"slices"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"
)

const (
	// expandedKeyBytes is the approximate heap size of one cached key.
	expandedKeyBytes = 2048
	// maxEquationSize bounds the signatures in one batch equation, and so the work that one forgery repeats.
	maxEquationSize = 32
)

// Check is one signature to verify, and its result.
type Check struct {
	PublicKey *[32]byte
	Message   []byte
	Signature *[64]byte
	Valid     bool // set by VerifyBatch
}

// Verifier verifies batches of signatures, with a cache of per-key tables. It is safe for concurrent use.
type Verifier struct {
	keys *cache.Verifier
}

// NewVerifier returns a Verifier whose per-key tables take at most cacheBytes, allocated as keys are seen.
func NewVerifier(cacheBytes int) *Verifier {
	return &Verifier{keys: cache.NewVerifier(cache.NewLRUCache(max(1, cacheBytes/expandedKeyBytes)))}
}

// VerifyBatch sets the Valid field of each check to the result that Verify returns for it.
func (v *Verifier) VerifyBatch(checks []Check) {
	for chunk := range slices.Chunk(checks, maxEquationSize) {
		batch := ed25519.NewBatchVerifierWithCapacity(len(chunk))
		for _, check := range chunk {
			v.keys.AddWithOptions(batch, check.PublicKey[:], check.Message, check.Signature[:], zip215Options)
		}
		_, results := batch.Verify(nil)
		for i, valid := range results {
			chunk[i].Valid = valid
		}
	}
}
