package batch

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// storedCertificate holds its inputs contiguously, as a decoded request does.
type storedCertificate struct {
	message        [100]byte
	signatureCount int
	publicKeys     [11][32]byte
	signatures     [11][64]byte
}

// getCertificates returns the load generator's default traffic: 7 to 11 signatures from Zipf-distributed committees.
var getCertificates = sync.OnceValue(func() []storedCertificate {
	generator := newCaseGenerator(1)
	keys := generateKeys(generator)
	zipf := rand.NewZipf(generator.Rand, 1.1, 1, 1999)
	certificates := make([]storedCertificate, 40_000)
	for i := range certificates {
		c, committee := &certificates[i], int(zipf.Uint64())
		c.message, c.signatureCount = [100]byte(generator.generateBytes(100)), 7+generator.IntN(5)
		for index, member := range generator.Perm(11)[:c.signatureCount] {
			check := signMessage(keys[(11*committee+member)%len(keys)], keys[generator.IntN(len(keys))], c.message[:])
			c.publicKeys[index], c.signatures[index] = *check.PublicKey, *check.Signature
		}
	}
	return certificates
})

// readThreadTime returns the CPU time of the thread, so that builds can be compared while they share one CPU.
func readThreadTime() time.Duration {
	var now unix.Timespec
	return time.Duration(must(&now, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now)).Nano())
}

// replayCertificates verifies all certificates once, and returns the sorted batch durations and their sum per 8
// signatures. Between batches it writes 128 KiB per certificate, which evicts tables as the rest of a server does.
func replayCertificates(b *testing.B, verifier *Verifier, batchSize int) (durations []time.Duration, mean time.Duration) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	const evictionBytes, lineBytes = 128 << 10, 64
	otherMemory, offset := make([]byte, 64<<20), 0
	var requests []storedCertificate
	var checks []Check
	var total, signatureCount time.Duration
	for batch := range slices.Chunk(getCertificates(), batchSize) {
		for range batchSize * evictionBytes / lineBytes {
			otherMemory[offset]++
			offset = (offset + lineBytes) % len(otherMemory)
		}
		requests, checks = append(requests[:0], batch...), checks[:0]
		for i := range requests {
			c := &requests[i]
			for index := range c.signatureCount {
				checks = append(checks, Check{PublicKey: &c.publicKeys[index], Message: c.message[:], Signature: &c.signatures[index]})
			}
		}
		start := readThreadTime()
		verifier.VerifyBatch(checks)
		duration := readThreadTime() - start
		durations, total, signatureCount = append(durations, duration), total+duration, signatureCount+time.Duration(len(checks))
		if actual := countValid(checks); actual != int64(len(checks)) {
			b.Fatalf("%d valid signatures, expected %d", actual, len(checks))
		}
	}
	slices.Sort(durations)
	return durations, 8 * total / signatureCount
}

// BenchmarkCommittees reports a new verifier's first 40,000 certificates, and the next 40,000.
func BenchmarkCommittees(b *testing.B) {
	for kind := range activateEngines() {
		for _, batchSize := range []int{1, 8, 32} {
			b.Run(fmt.Sprintf("%s/certificates=%d", kind.name, batchSize), func(b *testing.B) {
				report := func(duration time.Duration, unit string) { b.ReportMetric(1e6*duration.Seconds(), unit) }
				for b.Loop() {
					verifier := newVerifier(128<<20, kind.newEngine)
					durations, mean := replayCertificates(b, verifier, batchSize)
					report(mean, "new-µs/8-signatures")
					report(durations[len(durations)*99/100], "new-p99-µs/batch")
					report(durations[len(durations)*999/1000], "new-p99.9-µs/batch")
					_, mean = replayCertificates(b, verifier, batchSize)
					report(mean, "µs/8-signatures")
				}
			})
		}
	}
}
