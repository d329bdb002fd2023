package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// With the longest name, these epochs fill more than one page of GetTopology and of the registry log.
const agedEpochCount = 32_000

var agedName = strings.Repeat("n", certificate.MaxNameLength)

// startAgedMesh registers eur, and then epochs 1 to agedEpochCount of agedName, whose
// only member is the first of eur. The first 1,000 are pruned, and the others never sealed.
func startAgedMesh(t *testing.T) (*meshtest.Mesh, *demo.Committee) {
	mesh := meshtest.StartMesh(t, 5)
	eur, update := mesh.RegisterCommittee("eur"), new(registry.Update)
	for epoch := uint64(1); epoch <= agedEpochCount; epoch++ {
		update.Committees = append(update.Committees, registry.Committee{Name: agedName, Epoch: epoch, Threshold: 1, Members: []string{eur.GetMemberID(0)}})
		if epoch <= 1000 {
			update.Seals = append(update.Seals, registry.Range{Committee: agedName, Epoch: epoch, ThroughRound: registry.AllRounds})
		}
	}
	update.Prunes = update.Seals
	mesh.ApplyUpdate(update)
	aged := *eur
	aged.Name = agedName
	return mesh, &aged
}

func requireAllPlacementsInPages(t *testing.T, mesh *meshtest.Mesh, nodeIndex int) {
	t.Helper()
	verifier, endpoints := mesh.OpenClient()
	var placements []*qcmeshv1.Placement
	for pageCount := 0; len(placements) <= agedEpochCount; pageCount++ {
		page, err := verifier.Service(endpoints[nodeIndex]).GetTopology(t.Context(), &qcmeshv1.GetTopologyRequest{PlacementOffset: uint32(len(placements))})
		meshtest.RequireNoError(t, err)
		placements = append(placements, page.Placements...)
		if size := proto.Size(page); size > 4<<20 || pageCount > 1 {
			t.Fatalf("page %d has %d bytes, expected two pages of at most 4 MiB", pageCount, size)
		}
		meshtest.RequireEqual(t, "nextPlacementOffset", int(page.NextPlacementOffset), len(placements))
	}
	for index, placement := range placements[1:] {
		meshtest.RequireEqual(t, "placement", fmt.Sprint(placement.Committee, placement.Epoch, placement.Groups), fmt.Sprint(agedName, index+1, []int{0}))
	}

	current, err := verifier.Service(endpoints[nodeIndex]).GetTopology(t.Context(), &qcmeshv1.GetTopologyRequest{CurrentOnly: true})
	meshtest.RequireNoError(t, err)
	var numbers []uint64
	for _, placement := range current.Placements {
		numbers = append(numbers, placement.Epoch)
	}
	meshtest.RequireEqual(t, "current epochs", numbers, []uint64{1, agedEpochCount - 1, agedEpochCount})
	meshtest.RequireEqual(t, "nextPlacementOffset", current.NextPlacementOffset, current.EpochCount)
}

func TestLongHistorySurvivesRestartsAndARefill(t *testing.T) {
	t.Parallel()
	mesh, aged := startAgedMesh(t)
	mesh.KillNodes(meshtest.ListOwners(0)...)
	meshtest.RequireNoError(t, os.RemoveAll(config.GetDataDirectory(mesh.Directory, 4)))
	mesh.StartNodes(meshtest.ListOwners(0)...)
	requireAllPlacementsInPages(t, mesh, 0)
	requireAllPlacementsInPages(t, mesh, 4)

	for epoch, expected := range map[uint64]certificate.Reason{
		1000: certificate.ReasonSealed, 1001: certificate.ReasonQuorumMet, agedEpochCount: certificate.ReasonQuorumMet,
	} {
		aged.Epoch = epoch
		result := mesh.RequireReason(aged.SignRelease(1, "release", 0, 1), expected)
		meshtest.RequireEqual(t, "historyIncomplete", result.HistoryIncomplete, expected == certificate.ReasonSealed)
	}
}

func TestCommandsStartFromASnapshotAndCompleteTheJournal(t *testing.T) {
	t.Parallel()
	mesh, _ := startAgedMesh(t)
	journalDirectory := filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal")
	listUpdateHashes := func() map[string]bool {
		paths, err := filepath.Glob(filepath.Join(journalDirectory, "*.update"))
		meshtest.RequireNoError(t, err)
		hashes := map[string]bool{}
		for _, path := range paths {
			hashes[path[strings.LastIndex(path, "-"):]] = true
		}
		return hashes
	}
	expected := listUpdateHashes()
	meshtest.RequireNoError(t, os.RemoveAll(journalDirectory))
	mesh.KillNodes(0, 1)

	authority := mesh.OpenAdmin()
	authority.ReportProgress = t.Errorf // a command reports that it found no snapshot
	state, err := authority.FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "epoch count", state.EpochCount(), agedEpochCount+1)
	meshtest.RequireEqual(t, "journal", listUpdateHashes(), expected)

	var list reports.CommitteeList
	mesh.RunCommand(exitSuccess, "committee", "--json").DecodeJSON(&list)
	meshtest.RequireEqual(t, "listed and omitted epochs", len(list.Committees)+list.OmittedEpochCount, agedEpochCount+1)
	meshtest.RequireEqual(t, "first committee", list.Committees[0].Committee, "eur")
	meshtest.RequireEqual(t, "last epoch", list.Committees[len(list.Committees)-1].Epoch, agedEpochCount)
}
