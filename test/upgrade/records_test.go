package upgrade

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// requireRecords checks that each round from firstRound to lastRound has the mark of the
// message "first", and statementCount authentic statements.
func (f *fixture) requireRecords(committee string, firstRound, lastRound uint64, statementCount int) {
	f.t.Helper()
	verifier, endpoints := f.OpenClient()
	// The tests kill other nodes, but never the last.
	service := verifier.Service(endpoints[len(endpoints)-1])
	var reads errgroup.Group
	const concurrentReadCount = 32
	var repetitionCount atomic.Int32
	reads.SetLimit(concurrentReadCount)
	for round := firstRound; round <= lastRound; round++ {
		reads.Go(func() error {
			ctx, cancel := context.WithTimeout(f.t.Context(), meshtest.Timeout)
			defer cancel()
			request := &qcmeshv1.GetRecordRequest{Committee: committee, Epoch: 1, Round: round}
			record, err := service.GetRecord(ctx, request)
			// The first read of a mark writes, so a stalled disk can exceed its timeout. One stall may fail the open reads once.
			if connect.CodeOf(err) == connect.CodeUnavailable && repetitionCount.Add(1) <= concurrentReadCount {
				record, err = service.GetRecord(ctx, request)
			}
			if err != nil {
				return err
			}
			return checkRecord(certificate.Key{Committee: committee, Epoch: 1, Round: round}, record, statementCount)
		})
	}
	meshtest.RequireNoError(f.t, reads.Wait())
}

func checkRecord(key certificate.Key, record *qcmeshv1.GetRecordResponse, statementCount int) error {
	digest := certificate.Digest(sha256.Sum256([]byte("first")))
	if len(record.Statements) != statementCount || len(record.Marks) != 1 {
		return fmt.Errorf("%s has record %v, expected %d statements and one mark", key, record, statementCount)
	}
	if mark := record.Marks[0]; certificate.Digest(mark.HeadDigest) != digest || mark.Client != "client" || mark.UnixTimeMs == 0 {
		return fmt.Errorf(`%s has mark %v, expected digest %s, client "client" and a time`, key, mark, digest)
	}
	message := certificate.AppendSignedBytes(nil, meshdirectory.DefaultMesh, key, digest)
	for _, statement := range record.Statements {
		if !ed25519.Verify(statement.PublicKey, message, statement.Signature) {
			return fmt.Errorf("%s has an invalid signature of %s", key, statement.Id)
		}
	}
	return nil
}

// requireNoSalvage fails if a node took its store for damaged, which its peers would hide.
func (f *fixture) requireNoSalvage() {
	f.t.Helper()
	for _, process := range f.ListProcesses() {
		content, err := os.ReadFile(process.LogPath)
		meshtest.RequireNoError(f.t, err)
		if strings.Contains(string(content), "corrupt") {
			f.t.Fatalf("%s salvaged its store:\n%s", process.ID, content)
		}
	}
}

func TestReleasedLargeStoreHasEveryRecord(t *testing.T) {
	runOnFixtures(t, []string{"large-store"}, func(t *testing.T, mesh *fixture) {
		// The second start reads whatever the first one has migrated.
		for _, startNodes := range mesh.listTwoStarts() {
			startNodes(0)
			mesh.requireNoSalvage()
			mesh.requireRecords("jpy", 10, 16699, 1)
			mesh.requireRecords("nok", 0, 1, 4)
			mesh.requireRecords("nok", 2, 3, 5)
			mesh.requireRecords("nok", 4, 5, 6)
			mesh.RunCommand(exitSuccess, "lineage", fmt.Sprintf("image/%0100d", 0), fmt.Sprintf("image/%0100d", 3999))
			mesh.KillNodes(0)
		}
	})
}
