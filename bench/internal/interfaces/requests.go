package interfaces

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// requestKind prepares requestCount requests of one kind. Certificates go through
// the Go client, and reads through gRPC.
type requestKind struct {
	name         string
	relativeCost int
	prepare      func(b *benchmark, ctx context.Context, committees workload, requestCount int) (load, error)
}

var requestKinds = []requestKind{
	{"New", 1, (*benchmark).prepareNew},
	{"Re-check", 1, (*benchmark).prepareRechecks},
	{"Refusal, one signer missing", 1, (*benchmark).prepareRefusals},
	{"Forged", 1, (*benchmark).prepareForgeries},
	{"GetRecord", 2, (*benchmark).prepareRecordReads},
	{"Old key from disk", 2, (*benchmark).prepareOldKeys},
	{"Conflict, a proof per signer", 40, (*benchmark).prepareConflicts},
}

func (b *benchmark) measureRequests(ctx context.Context) error {
	b.printHeader("Request", concurrencyColumns...)
	if err := b.measureConcurrencies(ctx, "ListEvidence, before the conflicts", 1, b.prepareEvidenceReads); err != nil {
		return err
	}
	for _, size := range []shape{smallShape, largeShape} {
		committees, err := b.registerWarmWorkload(ctx, size)
		if err != nil {
			return err
		}
		for _, kind := range requestKinds {
			prepare := func(ctx context.Context, requestCount int) (load, error) {
				return kind.prepare(b, ctx, committees, requestCount)
			}
			if err := b.measureConcurrencies(ctx, size.formatRowName(kind.name), kind.relativeCost*size.getRelativeCost(), prepare); err != nil {
				return err
			}
		}
	}
	return b.measureConcurrencies(ctx, "ListEvidence, first page after the conflicts", 1, b.prepareEvidenceReads)
}

func (b *benchmark) newClientLoad(ctx context.Context, certificates []*certificate.Certificate, check checkFunc) (load, error) {
	verify, err := b.connectGoClient(ctx)
	return newVerifyLoad(certificates, check, verify), err
}

func (b *benchmark) storeNewCertificates(ctx context.Context, committees workload, count int) ([]*certificate.Certificate, error) {
	certificates := b.signCertificates(committees, count)
	return certificates, b.storeCertificates(ctx, ownerNode, certificates)
}

func (b *benchmark) prepareNew(ctx context.Context, committees workload, requestCount int) (load, error) {
	return b.newClientLoad(ctx, b.signCertificates(committees, requestCount), checkAccepted)
}

func (b *benchmark) prepareRechecks(ctx context.Context, committees workload, requestCount int) (load, error) {
	stored, err := b.storeNewCertificates(ctx, committees, requestCount)
	if err != nil {
		return load{}, err
	}
	return b.newClientLoad(ctx, stored, checkAccepted)
}

func (b *benchmark) prepareRefusals(ctx context.Context, committees workload, requestCount int) (load, error) {
	certificates := b.signCertificates(committees, requestCount)
	for _, signed := range certificates {
		signed.Signatures = signed.Signatures[1:]
	}
	return b.newClientLoad(ctx, certificates, newResultCheck(certificate.ReasonBelowThreshold, certificate.SignerStatusCounted))
}

// prepareForgeries changes the digest, so every signature is well-formed but invalid.
func (b *benchmark) prepareForgeries(ctx context.Context, committees workload, requestCount int) (load, error) {
	certificates := b.signCertificates(committees, requestCount)
	for _, signed := range certificates {
		signed.HeadDigest[0]++
	}
	return b.newClientLoad(ctx, certificates, newResultCheck(certificate.ReasonBelowThreshold, certificate.SignerStatusInvalidSignature))
}

// prepareOldKeys re-checks in random order, after a restart and with a cold page cache.
func (b *benchmark) prepareOldKeys(ctx context.Context, committees workload, requestCount int) (load, error) {
	stored, err := b.storeNewCertificates(ctx, committees, requestCount)
	if err != nil {
		return load{}, err
	}
	rand.Shuffle(len(stored), func(i, j int) { stored[i], stored[j] = stored[j], stored[i] })
	b.mesh.StopAll()
	if err := b.mesh.StartAll(""); err != nil {
		return load{}, err
	}
	if err := b.mesh.WaitUntilReady(ctx); err != nil {
		return load{}, err
	}
	if err := b.fillSignatureCaches(ctx, committees); err != nil {
		return load{}, err
	}
	for _, process := range b.mesh.ListProcesses() {
		if err := evictPageCache(config.GetDataDirectory(b.mesh.Directory, process.ID)); err != nil {
			return load{}, err
		}
	}
	return b.newClientLoad(ctx, stored, checkAccepted)
}

func evictPageCache(directory string) error {
	return filepath.WalkDir(directory, func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		file, err := os.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			return nil // deleted by a compaction
		} else if err != nil {
			return err
		}
		defer file.Close()
		return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
	})
}

func (b *benchmark) prepareRecordReads(ctx context.Context, committees workload, requestCount int) (load, error) {
	stored, err := b.storeNewCertificates(ctx, committees, requestCount)
	if err != nil {
		return load{}, err
	}
	conn, err := b.getVerifier(ownerNode).dialGRPC(ctx)
	if err != nil {
		return load{}, err
	}
	reads := load{requestCount, func(_, index int) error {
		signed := stored[index]
		request := &qcmeshv1.GetRecordRequest{Committee: signed.Committee, Epoch: signed.Epoch, Round: signed.Round}
		var record qcmeshv1.GetRecordResponse
		if err := conn.Invoke(ctx, qcmeshv1connect.VerifierServiceGetRecordProcedure, request, &record); err != nil {
			return err
		}
		if !slices.EqualFunc(record.Statements, signed.Signatures, func(actual *qcmeshv1.Statement, expected certificate.Signature) bool {
			return bytes.Equal(actual.Signature, expected.Signature[:]) && bytes.Equal(actual.HeadDigest, signed.HeadDigest[:])
		}) {
			return fmt.Errorf("%s: record is %v, expected the statements of the accepted certificate", signed.Key, &record)
		}
		return nil
	}}
	return reads, reads.send(0, 0) // the handshake is not timed
}
