package batch

import (
	"slices"
	"testing"
)

func generateRegularCases(count int) (checks []Check, expected []bool) {
	generator := newCaseGenerator(1)
	for range count {
		checks, expected = append(checks, generator.generateRegularCase()), append(expected, true)
	}
	return checks, expected
}

func TestOneDifferentResultAtEachIndex(t *testing.T) {
	verifiers := newTestVerifiers()
	for size := range 18 {
		checks, expected := generateRegularCases(size)
		toggleForgery := func(index int) {
			checks[index].GetS()[0] ^= 1
			expected[index] = !expected[index]
		}
		for range 2 { // one forgery among valid signatures, then the reverse
			for index := range checks {
				toggleForgery(index)
				assertResults(t, verifiers, checks, expected)
				toggleForgery(index)
			}
			for index := range checks {
				toggleForgery(index)
			}
		}
	}
}

// Changing R after signing also changes the hash. Here the signer hashes the changed R, so the computed encoding
// differs from R in exactly one bit, and only the comparison can reject it.
func TestComparesEveryBitOfR(t *testing.T) {
	verifiers, generator := newTestVerifiers(), newCaseGenerator(2)
	regular, _ := generateRegularCases(8)
	for i := range 2 * 256 {
		bit, originalValue := i/2, byte(i%2)
		nonce, lane := generator.generatePair(0), generator.IntN(8)
		for nonce.public[bit/8]>>(bit%8)&1 != originalValue {
			nonce = generator.generatePair(0)
		}
		nonce.public[bit/8] ^= 1 << (bit % 8)
		checks := append(slices.Clone(regular[:lane]), signMessage(generator.pickKey(false), nonce, nil))
		assertResults(t, verifiers, checks, append(slices.Repeat([]bool{true}, lane), false))
	}
}

// The 196 test vectors of ZIP-215 are every pair of small-order encodings as A and R, with s = 0.
func TestAcceptsZIP215Vectors(t *testing.T) {
	var checks []Check
	for _, key := range smallOrderEncodings {
		for _, r := range smallOrderEncodings {
			checks = append(checks, signMessage(&keyPair{public: key}, &keyPair{public: r}, []byte("Zcash")))
		}
	}
	if len(checks) != 196 {
		t.Fatalf("generated %d vectors, expected 196", len(checks))
	}
	assertResults(t, newTestVerifiers(), checks, slices.Repeat([]bool{true}, len(checks)))
}

func TestEnginesBuildIdenticalTables(t *testing.T) {
	generator := newCaseGenerator(1)
	keys := slices.Concat(boundaryEncodings, smallOrderEncodings)
	for i := range 100 {
		keys = append(keys, generator.generatePair(i%8).public)
	}
	var previous []job
	for kind := range activateEngines() {
		jobs := make([]job, len(keys))
		for i := range jobs {
			jobs[i] = job{Check: &Check{PublicKey: &keys[i]}, table: new(keyTable)}
		}
		kind.newEngine().buildTables(jobs)
		for i := range previous {
			expected, actual := previous[i].table, jobs[i].table
			if (expected == nil) != (actual == nil) || expected != nil && *expected != *actual {
				t.Errorf("%s: the table of key %x differs from the previous engine's", kind.name, keys[i])
			}
		}
		previous = jobs
	}
}

// With a zeroed table every coordinate of the result is 0, and its encoding would match an R of 32 zero bytes.
func TestZeroedTablePanicsInsteadOfAccepting(t *testing.T) {
	for kind := range activateEngines() {
		t.Run(kind.name, func(t *testing.T) {
			check := Check{PublicKey: new([32]byte), Signature: new([64]byte)}
			defer func() {
				if recover() == nil || check.Valid {
					t.Errorf("Valid = %t, expected false and a panic", check.Valid)
				}
			}()
			kind.newEngine().verifyCached([]job{{Check: &check, table: new(keyTable)}})
		})
	}
}

func TestCachedKeysDoNotAllocate(t *testing.T) {
	checks, _ := generateRegularCases(20)
	checks[3].GetS()[0] ^= 1
	for kind := range activateEngines() {
		verifier := newVerifier(1<<20, kind.newEngine)
		verifier.VerifyBatch(checks)
		if count := testing.AllocsPerRun(10, func() { verifier.VerifyBatch(checks) }); count != 0 {
			t.Errorf("%s: %v allocations per batch, expected 0", kind.name, count)
		}
	}
}
