package prechecker

import (
	"crypto/ed25519"
	"math/rand/v2"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const meshName = "test"

// signCertificate has seven signers, numbered from firstSigner.
func signCertificate(firstSigner byte, round uint64) *certificate.Certificate {
	signed := &certificate.Certificate{Key: certificate.Key{Committee: "eur", Epoch: 1, Round: round}}
	for signer := firstSigner; signer < firstSigner+7; signer++ {
		key := ed25519.NewKeyFromSeed(append(make([]byte, ed25519.SeedSize-1), signer))
		signed.Signatures = append(signed.Signatures, certificate.Signature{
			PublicKey: certificate.PublicKey(key.Public().(ed25519.PublicKey)),
			Signature: [64]byte(ed25519.Sign(key, certificate.AppendSignedBytes(nil, meshName, signed.Key, signed.HeadDigest))),
		})
	}
	return signed
}

// newWarmChecker returns a checker with the tables of signers 0 to 6. It must run in a synctest bubble.
func newWarmChecker() *Checker {
	checker := New(tableBytes)
	checker.Check(&collector.Call{Certificate: signCertificate(0, 0)}, meshName)
	synctest.Wait()
	return checker
}

func TestOnlyValidCertificatesOfKnownSignersArePrechecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		checker := newWarmChecker()
		requireMesh := func(name string, signed *certificate.Certificate, mesh, expected string) {
			call := &collector.Call{Certificate: signed}
			if checker.Check(call, mesh); call.PrecheckedMesh != expected {
				t.Errorf("%s: the call is prechecked for %q, expected %q", name, call.PrecheckedMesh, expected)
			}
			synctest.Wait()
		}
		requireMesh("known signers", signCertificate(0, 1), meshName, meshName)
		requireMesh("another mesh", signCertificate(0, 1), "staging", "")
		requireMesh("four new signers", signCertificate(4, 2), meshName, meshName)
		requireMesh("five new signers", signCertificate(9, 2), meshName, "")
		requireMesh("the same signers again", signCertificate(9, 3), meshName, meshName)
		for index := range signCertificate(0, 4).Signatures {
			invalid := signCertificate(0, 4)
			invalid.Signatures[index].Signature[index] ^= 1
			requireMesh("an invalid signature", invalid, meshName, "")
		}
	})
}

// Workers are blocked until the queue is full, so they take full batches, and later calls bypass the queue.
func TestEachCallOfABurstStartsOnceWithItsOwnResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		checker, valid, release := newWarmChecker(), signCertificate(0, 1), make(chan struct{})
		var started sync.WaitGroup
		for checker.workerCount < runtime.GOMAXPROCS(0) {
			checker.CheckLater(&collector.Call{Certificate: valid}, meshName, func(*collector.Call) { <-release })
			synctest.Wait()
		}
		queueCapacity := maxQueuedPerThread*runtime.GOMAXPROCS(0) - len(checker.queue)
		for index := range queueCapacity + 1 {
			signed, expected := *valid, meshName
			signed.Signatures = append([]certificate.Signature(nil), valid.Signatures[:1+random.IntN(len(valid.Signatures))]...)
			if index == queueCapacity {
				expected = ""
			} else if random.IntN(3) == 0 {
				signed.Signatures[random.IntN(len(signed.Signatures))].Signature[0] ^= 1
				expected = ""
			}
			started.Add(1)
			checker.CheckLater(&collector.Call{Certificate: &signed}, meshName, func(call *collector.Call) {
				defer started.Done()
				if call.PrecheckedMesh != expected {
					t.Errorf("call %d is prechecked for %q, expected %q", index, call.PrecheckedMesh, expected)
				}
			})
		}
		close(release)
		started.Wait()
	})
}

func TestFewCallsWaitForABatchInsteadOfStartingFurtherWorkers(t *testing.T) {
	const eagerWorkerCount = 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * eagerWorkerCount))
	synctest.Test(t, func(t *testing.T) {
		checker, valid, release := newWarmChecker(), signCertificate(0, 1), make(chan struct{})
		defer close(release)
		submitCalls := func(count int) (workerCount int) {
			for range count {
				checker.CheckLater(&collector.Call{Certificate: valid}, meshName, func(*collector.Call) { <-release })
				synctest.Wait()
			}
			return checker.workerCount
		}
		require.Equal(t, "the workers for the first calls", submitCalls(eagerWorkerCount), eagerWorkerCount)
		require.Equal(t, "the workers with a short queue", submitCalls(eagerWorkerCount*queuedPerWorker-1), eagerWorkerCount)
		require.Equal(t, "the workers with a longer queue", submitCalls(1), eagerWorkerCount+1)
	})
}

func BenchmarkCheck(b *testing.B) {
	checker, call := New(tableBytes), &collector.Call{Certificate: signCertificate(0, 1)}
	for call.PrecheckedMesh == "" {
		checker.Check(call, meshName)
	}
	b.ReportAllocs()
	for b.Loop() {
		checker.Check(call, meshName)
	}
}
