package comb

import (
	"flag"
	"fmt"
	"regexp"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hdevalence/ed25519consensus"
)

var (
	caseCount       = flag.Int64("cases", 10_000, "minimum number of signatures in TestMatchesReferences")
	verifierPattern = flag.String("verifiers", "", "regular expression that selects verifiers, such as ifma/capacity=0")
	firstSeed       = flag.Uint64("seed", 0, "first seed of TestMatchesReferences")
)

const casesPerSeed = 2500

// newTestVerifiers returns each engine with no cache, with a cache that evicts continually, and with a large one.
func newTestVerifiers() map[string]*Verifier {
	verifiers := map[string]*Verifier{}
	for _, kind := range listEngines(verifyWithVoi) {
		for _, capacity := range []int{0, 40, 4000} {
			if name := fmt.Sprintf("%s/capacity=%d", kind.name, capacity); must(regexp.MatchString(*verifierPattern, name)) {
				verifiers[name] = newVerifier(capacity*bytesPerKey, kind.newEngine)
			}
		}
	}
	return verifiers
}

// verifyWithReferences returns the result of curve25519-voi for each check, which ed25519consensus must confirm.
func verifyWithReferences(t *testing.T, checks []Check) []bool {
	expected := make([]bool, len(checks))
	for i, check := range checks {
		expected[i] = verifyWithVoi(check.PublicKey, check.Message, check.Signature)
		if ed25519consensus.Verify(check.PublicKey[:], check.Message, check.Signature[:]) != expected[i] {
			t.Errorf("ed25519consensus differs from curve25519-voi (%t) for %s", expected[i], formatCheck(check))
		}
	}
	return expected
}

func formatCheck(check Check) string {
	return fmt.Sprintf("key %x, signature %x, message %x", *check.PublicKey, *check.Signature, check.Message)
}

func assertResults(t *testing.T, verifiers map[string]*Verifier, checks []Check, expected []bool) {
	t.Helper()
	for name, verifier := range verifiers {
		for i := range checks {
			checks[i].Valid = !expected[i]
		}
		verifier.VerifyBatch(checks)
		for i, check := range checks {
			if check.Valid != expected[i] {
				t.Errorf("%s: check %d of %d: Valid = %t, expected %t for %s",
					name, i, len(checks), check.Valid, expected[i], formatCheck(check))
				break
			}
		}
	}
}

// TestMatchesReferences compares all engines with two independent ZIP-215 libraries. Its goroutines share the
// verifiers, so tables are evicted while other batches run. For a long run, pass -cases 100000000 -timeout 0.
func TestMatchesReferences(t *testing.T) {
	verifiers := newTestVerifiers()
	var seedCount, totalCount, validCount atomic.Int64
	var workers sync.WaitGroup
	for range max(4, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for index := seedCount.Add(1) - 1; index*casesPerSeed < *caseCount && !t.Failed(); index = seedCount.Add(1) - 1 {
				generator := newCaseGenerator(*firstSeed + uint64(index))
				for remaining := casesPerSeed; remaining > 0 && !t.Failed(); {
					checks := generator.generateBatch()
					expected := verifyWithReferences(t, checks)
					assertResults(t, verifiers, checks, expected)
					remaining -= len(checks)
					totalCount.Add(int64(len(checks)))
					validCount.Add(countValid(checks))
				}
				if index%2000 == 1999 {
					t.Logf("%d cases so far", totalCount.Load())
				}
			}
		})
	}
	workers.Wait()
	total, valid := totalCount.Load(), validCount.Load()
	t.Logf("%d cases, %d valid, on %d verifiers", total, valid, len(verifiers))
	if valid < total/4 || valid > total*3/4 {
		t.Errorf("%d of %d generated cases are valid, expected between 25%% and 75%%", valid, total)
	}
}

func countValid(checks []Check) (count int64) {
	for i := range checks {
		if checks[i].Valid {
			count++
		}
	}
	return count
}

func FuzzVerifyBatch(f *testing.F) {
	generator := newCaseGenerator(1)
	for range 32 {
		check := generator.generateIrregularCase()
		f.Add(check.PublicKey[:], check.Signature[:], check.Message)
	}
	verifiers, regular := newTestVerifiers(), generator.generateRegularCase()
	f.Fuzz(func(t *testing.T, publicKey, signature, message []byte) {
		check := Check{PublicKey: new([32]byte), Message: message, Signature: new([64]byte)}
		copy(check.PublicKey[:], publicKey)
		copy(check.Signature[:], signature)
		checks := []Check{check, regular}
		assertResults(t, verifiers, checks, verifyWithReferences(t, checks))
	})
}
