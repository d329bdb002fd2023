package operations

import (
	"fmt"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// The prune deletes the first statements, so only the export can still prove the conflict.
func TestExportedAcceptanceProvesAConflictWithAPrunedKey(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	committee := mesh.RegisterCommittee("eur")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
	next := registerNextEpoch(mesh, committee)
	export := runPrune(mesh, "--older-than=0", "--export-directory", t.TempDir()).Export
	meshtest.RequireEqual(t, "signature count", len(readAcceptances(t, export.Path)[0].Signatures), demo.Threshold)

	refusal := mesh.RequireReason(meshtest.SignConflict(committee, 1), certificate.ReasonSealed)
	meshtest.RequireEqual(t, "historyIncomplete", refusal.HistoryIncomplete, true)
	mesh.RequireReason(meshtest.SignFirst(next, 1), certificate.ReasonQuorumMet)

	mesh.RunCommand(exitReconcile, "verify", export.Path)
	observer := mesh.OpenAdmin()
	meshtest.WaitUntil(t, func() error {
		if count := observer.FetchStatus(t.Context()).StoredEvidenceCount; count != 3 {
			return fmt.Errorf("storedEvidenceCount is %d, expected 3", count)
		}
		return nil
	})
	mesh.RequireReason(meshtest.SignFirst(next, 2), certificate.ReasonBelowThreshold)

	earlierPath := meshtest.WriteFile(t, "earlier.jsonl", strings.Replace(readText(t, export.Path), `"signatures"`, `"other"`, 1))
	mesh.RunCommand(exitError, "verify", earlierPath).RequireText("without signatures")
}
