package operations

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func acceptRounds(t *testing.T, mesh *meshtest.Mesh, committee *demo.Committee, roundCount uint64) {
	t.Helper()
	verifier, _ := mesh.OpenClient()
	group, ctx := errgroup.WithContext(meshtest.NewContext(t))
	group.SetLimit(64)
	for round := range roundCount {
		group.Go(func() error {
			result, err := verifier.Verify(ctx, meshtest.SignFirst(committee, round))
			if err == nil && result.Verdict != certificate.VerdictAccept {
				return fmt.Errorf("round %d has result %+v, expected an acceptance", round, result)
			}
			return err
		})
	}
	meshtest.RequireNoError(t, group.Wait())
}

func checkDirectorySize(directory string, minBytes, maxBytes int64) error {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return err
	}
	var size int64
	for _, entry := range entries {
		info, err := entry.Info()
		if err != nil {
			return err
		}
		if entry.Name() != "RESERVE" { // It has no data.
			size += info.Size()
		}
	}
	if size < minBytes || size > maxBytes {
		return fmt.Errorf("%s has %d bytes, expected %d to %d", directory, size, minBytes, maxBytes)
	}
	return nil
}

func TestPruneFreesDiskAndOldDisksDoNotRestoreKeys(t *testing.T) {
	t.Parallel()
	const keptRound = 2000
	const prunedSignatureBytes = int64(keptRound * demo.Threshold * len(certificate.SignatureBytes{}))
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	waitForDiskSizes := func(minBytes, maxBytes int64) {
		t.Helper()
		for _, id := range meshtest.ListOwners(0) {
			meshtest.WaitUntil(t, func() error {
				return checkDirectorySize(config.GetDataDirectory(mesh.Directory, id), minBytes, maxBytes)
			})
		}
	}
	requirePruned := func() {
		t.Helper()
		for _, round := range []uint64{0, keptRound - 1} {
			for _, signed := range []*certificate.Certificate{meshtest.SignFirst(committee, round), meshtest.SignConflict(committee, round)} {
				result := mesh.RequireReason(signed, certificate.ReasonSealed)
				meshtest.RequireEqual(t, "historyIncomplete", result.HistoryIncomplete, true)
				meshtest.RequireEqual(t, "count of possiblyAcceptedDigests", len(result.PossiblyAcceptedDigests), 0)
			}
		}
		// The conflicts above quarantine three signers, so the kept release needs the other members too.
		// The original certificate is ReasonQuorumLost only if its mark has survived.
		kept := mesh.RequireReason(meshtest.SignFirst(committee, keptRound), certificate.ReasonQuorumLost)
		meshtest.RequireEqual(t, "historyIncomplete of the kept round", kept.HistoryIncomplete, false)
		mesh.RequireReason(committee.SignRelease(keptRound, "first", 0, demo.MemberCount), certificate.ReasonQuorumMet)
		waitForDiskSizes(1, prunedSignatureBytes/2)
	}
	acceptRounds(t, mesh, committee, keptRound+1)
	waitForDiskSizes(prunedSignatureBytes, 10*prunedSignatureBytes)
	rollBack := mesh.BackUpDisks(0, 1)

	prunedRange := fmt.Sprintf(`{"committee": "eur", "epoch": 1, "throughRound": %d}`, keptRound-1)
	file := meshtest.WriteFile(t, "prune.jsonl", fmt.Sprintf("{\"seal\": %s}\n{\"prune\": %[1]s}\n", prunedRange))
	mesh.RunCommand(exitSuccess, "registry", "apply", "--yes", file)
	mesh.RequireReason(meshtest.SignFirst(committee, keptRound), certificate.ReasonQuorumMet)
	requirePruned()

	// The only majority left is two old disks and an empty one that copies from them.
	rollBack()
	meshtest.RequireNoError(t, mesh.WaitUntilReady(meshtest.NewContext(t), 0, 1))
	mesh.KillNodes(2, 3)
	meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, 2)))
	mesh.StartNodes(2)
	mesh.KillNodes(4)
	requirePruned()
	mesh.RequireConflictRefused(committee, keptRound)
}
