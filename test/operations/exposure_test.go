package operations

import (
	"encoding/csv"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestExposureOfSeveralSigners(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	const lastRound = 1<<64 - 1
	committee, other := mesh.RegisterCommittee("-A1/B2"), mesh.RegisterCommittee("usd")
	mesh.RunCommand(exitSuccess, "evidence", "exposure", "--all").RequireText("0 possibly accepted releases carry any of 0 signers")
	mesh.RequireReason(committee.SignRelease(1, "all members", 0, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(committee.SignRelease(2, "members 4 to 10", 4, demo.MemberCount), certificate.ReasonQuorumMet)
	mesh.RequireReason(meshtest.SignFirst(other, 3), certificate.ReasonQuorumMet)
	quarantineSharedMembers(t, mesh, committee, lastRound)

	requireWeights := func(expected map[uint64]int, flags ...string) admin.Exposure {
		t.Helper()
		var exposure admin.Exposure
		mesh.RunCommand(exitSuccess, append([]string{"evidence", "exposure", "--json"}, flags...)...).DecodeJSON(&exposure)
		weights := map[uint64]int{}
		for _, release := range exposure.Releases {
			weights[release.Round] = release.RemainingWeight
		}
		meshtest.RequireEqual(t, "remaining weight by round", weights, expected)
		meshtest.RequireEqual(t, "release count", len(exposure.Releases), len(expected))
		return exposure
	}
	all := requireWeights(map[uint64]int{1: 8, 2: 4, lastRound: 4}, "--all")
	meshtest.RequireEqual(t, "signers", all.Releases[0].Signers, []string{"-A1/B2/signer-04", "-A1/B2/signer-05", "-A1/B2/signer-06"})
	requireWeights(map[uint64]int{2: 4, lastRound: 4}, "--all", "--quorum-lost")
	requireWeights(map[uint64]int{1: 6, lastRound: 2}, "--signer="+committee.GetMemberID(0), "--signer="+committee.GetMemberID(1))
	requireWeights(map[uint64]int{1: 8, 2: 4, 3: 5, lastRound: 4}, "--all", "--signer=usd/signer-00,usd/signer-01,usd/signer-10")
	mesh.RunCommand(exitError, "evidence", "exposure").RequireText("--signer SIGNERS or --all")
	mesh.RunCommand(exitError, "evidence", "exposure", "--all", "--csv", "--json").RequireText("at most one")

	auditorDirectory := t.TempDir()
	mesh.RunCommand(exitSuccess, "identity", "issue", "auditor/risk", "--output", filepath.Join(auditorDirectory, "client"))
	meshtest.RunCommand(t, exitSuccess, "evidence", "exposure", "--all", "--directory", auditorDirectory).RequireText("3 possibly accepted releases carry any of 3 signers")

	pruned := []registry.Range{{Committee: committee.Name, Epoch: committee.Epoch, ThroughRound: 2}}
	mesh.ApplyUpdate(&registry.Update{Seals: pruned, Prunes: pruned})
	output := mesh.RunCommand(exitHold, "evidence", "exposure", "--all", "--csv")
	output.RequireText("The list is incomplete")
	rows, err := csv.NewReader(strings.NewReader(output.Stdout)).ReadAll()
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "header", rows[0][:3], []string{"committee", "epoch", "round"})
	meshtest.RequireEqual(t, "last row", rows[len(rows)-1][:3], []string{"'-A1/B2", "1", "'18446744073709551615"})
}
