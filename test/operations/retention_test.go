package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/retention"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func resetJournalTimes(t *testing.T, mesh *meshtest.Mesh) {
	paths, err := filepath.Glob(filepath.Join(meshdirectory.GetAdminDirectory(mesh.Directory), "journal", "*"))
	meshtest.RequireNoError(t, err)
	for _, path := range paths {
		meshtest.RequireNoError(t, os.Chtimes(path, time.Time{}, time.Unix(0, 0)))
	}
}

func runPrune(mesh *meshtest.Mesh, arguments ...string) (result retention.Result) {
	mesh.RunCommand(exitSuccess, append([]string{"registry", "prune", "--json"}, arguments...)...).DecodeJSON(&result)
	return result
}

func listEpochNames(epochs []retention.SupersededEpoch) (names []meshclient.EpochName) {
	for _, epoch := range epochs {
		names = append(names, epoch.EpochName)
	}
	return names
}

func readAcceptances(t *testing.T, paths ...string) (acceptances []retention.Acceptance) {
	for _, path := range paths {
		for line := range strings.Lines(readText(t, path)) {
			var acceptance retention.Acceptance
			meshtest.RequireNoError(t, json.Unmarshal([]byte(line), &acceptance))
			acceptances = append(acceptances, acceptance)
		}
	}
	return acceptances
}

func TestPruneKeepsEpochsThatWereUsedWithinTheAge(t *testing.T) {
	t.Parallel()
	// A run that takes longer than its age may rightly prune more, so a slow machine needs a higher age.
	for age := 2 * time.Second; ; age *= 2 {
		mesh := meshtest.StartMesh(t, 5)
		idle, rechecked, late := mesh.RegisterCommittee("idle"), mesh.RegisterCommittee("rechecked"), mesh.RegisterCommittee("late")
		mistaken := mesh.RegisterCommittee("mistaken")
		for _, committee := range []*demo.Committee{idle, rechecked, late, mistaken} {
			mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
			mesh.WaitForMarks(meshtest.SignFirst(committee, 1))
		}
		// The owners' times differ, so only a pause puts these acceptances clearly before the next ones.
		time.Sleep(age)
		for _, successor := range []*demo.Committee{
			registerNextEpoch(mesh, idle), registerNextEpoch(mesh, mistaken),
			registerNextEpoch(mesh, registerNextEpoch(mesh, rechecked)), registerNextEpoch(mesh, registerNextEpoch(mesh, late)),
		} {
			mesh.RequireReason(meshtest.SignFirst(successor, 1), certificate.ReasonQuorumMet)
		}
		administrator := mesh.OpenAdmin()
		time.Sleep(age)
		meshtest.WaitUntil(t, func() error {
			result, err := retention.New(administrator).PruneSupersededEpochs(t.Context(), retention.Options{Age: age, DryRun: true})
			if err == nil && len(result.Epochs) != 6 {
				return fmt.Errorf("%d epochs have expired, expected 6", len(result.Epochs))
			}
			return err
		})
		start := time.Now()
		mesh.RequireReason(meshtest.SignFirst(rechecked, 1), certificate.ReasonQuorumMet)
		result, err := retention.New(administrator).PruneSupersededEpochs(t.Context(), retention.Options{Age: age, Review: func([]retention.SupersededEpoch) error {
			mesh.RequireReason(meshtest.SignFirst(late, 2), certificate.ReasonQuorumMet)
			mesh.ApplyUpdate(&registry.Update{Seals: []registry.Range{{Committee: "mistaken", Epoch: 2, ThroughRound: registry.AllRounds}}})
			return nil
		}})
		meshtest.RequireNoError(t, err)
		if time.Since(start) >= age {
			continue
		}
		meshtest.RequireEqual(t, "pruned epochs", listEpochNames(result.Epochs), []meshclient.EpochName{{Committee: "idle", Epoch: 1}})
		meshtest.RequireEqual(t, "epochs in use", listEpochNames(result.InUseEpochs), []meshclient.EpochName{
			{Committee: "rechecked", Epoch: 1}, {Committee: "rechecked", Epoch: 2}, {Committee: "late", Epoch: 1}, {Committee: "late", Epoch: 2},
		})
		meshtest.RequireEqual(t, "younger epoch count", result.YoungerEpochCount, 1)
		mesh.RequireReason(meshtest.SignFirst(mistaken, 2), certificate.ReasonQuorumMet)
		verifier, _ := mesh.OpenClient()
		requirePrunedRefusal(t, verifier, meshtest.SignFirst(idle, 1))
		mesh.RequireReason(meshtest.SignFirst(rechecked, 2), certificate.ReasonQuorumMet)
		mesh.RequireReason(meshtest.SignFirst(late, 2), certificate.ReasonQuorumMet)
		return
	}
}

func TestPruneTrustsNoFileTimeAndNoAmbiguousAge(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	ahead, mistaken := mesh.RegisterCommittee("ahead"), mesh.RegisterCommittee("mistaken")
	for _, used := range []*demo.Committee{ahead, mistaken, registerNextEpoch(mesh, registerNextEpoch(mesh, ahead)), registerNextEpoch(mesh, mistaken)} {
		mesh.RequireReason(meshtest.SignFirst(used, 1), certificate.ReasonQuorumMet)
		mesh.WaitForMarks(meshtest.SignFirst(used, 1))
	}
	mesh.ApplyUpdate(&registry.Update{Seals: []registry.Range{{Committee: "mistaken", Epoch: 2, ThroughRound: registry.AllRounds}}})
	resetJournalTimes(t, mesh)
	mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than", "90d").RequireText("pruned 0 epochs. Another 2 were")

	exportDirectory := filepath.Join(t.TempDir(), "exports")
	mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than", "0", "--dry-run", "--export-directory", exportDirectory).
		RequireText("ahead epoch 2", "Would seal and prune 2 epochs")
	_, err := os.Stat(exportDirectory)
	meshtest.RequireEqual(t, "absence of the export directory after a dry run", os.IsNotExist(err), true)
	for _, kept := range []*demo.Committee{ahead, mistaken} {
		mesh.RequireReason(meshtest.SignFirst(kept, 2), certificate.ReasonQuorumMet)
	}
	for _, age := range []string{"90", "-1h", "-1d", "1.5d", "", "6m", "1.5m"} {
		mesh.RunCommand(exitError, "registry", "prune", "--older-than="+age).RequireText("such as 90d")
	}
	mesh.RunCommand(exitError, "registry", "prune").RequireText("older-than")
	mesh.RunCommand(exitError, "registry", "prune", "--older-than=0", "--export-directory=").RequireText("expected a directory")
}

func TestPruneExportsEveryAcceptanceOrPrunesNothing(t *testing.T) {
	t.Parallel()
	const roundCount = 200
	mesh := meshtest.StartMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	mesh.KillNodes(0, 1)
	acceptRounds(t, mesh, committee, roundCount)
	mesh.StartNodes(0, 1)
	next := registerNextEpoch(mesh, committee)
	mesh.RequireReason(meshtest.SignFirst(next, 1), certificate.ReasonQuorumMet)

	keyPath := generateKeyFile(t)
	key := readText(t, keyPath)
	mesh.RunCommand(exitError, "registry", "prune", "--older-than=0", "--export-directory", keyPath)
	meshtest.RequireEqual(t, "content of the key file", readText(t, keyPath), key)
	exportDirectory := t.TempDir()
	mesh.KillNodes(5, 6, 7)
	mesh.RequireTimeoutText("owners of group 1", "registry", "prune", "--older-than=0", "--export-directory", exportDirectory, "--timeout=3s")
	mesh.StartNodes(5, 6, 7)
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

	mesh.KillNodes(3, 4, 8, 9)
	export := runPrune(mesh, "--older-than=0", "--export-directory", exportDirectory).Export
	acceptances := readAcceptances(t, export.Path)
	meshtest.RequireEqual(t, "acceptance counts", []int{export.AcceptanceCount, len(acceptances)}, []int{roundCount, roundCount})
	seenRounds := map[uint64]bool{}
	for _, acceptance := range acceptances {
		signed := meshtest.SignFirst(committee, acceptance.Round)
		if acceptance.Epoch != 1 || seenRounds[acceptance.Round] || !slices.Equal(acceptance.HeadDigest, signed.HeadDigest[:]) || acceptance.Client == "" ||
			len(acceptance.PublicKeys) != demo.Threshold || acceptance.PublicKeys[0] != signed.Signatures[0].PublicKey.String() {
			t.Fatalf("the export has %+v, expected one line for %+v", acceptance, signed)
		}
		seenRounds[acceptance.Round] = true
	}
	verifier, _ := mesh.OpenClient()
	requirePrunedRefusal(t, verifier, meshtest.SignFirst(committee, 1))

	meshtest.RequireEqual(t, "export of a repeated run", runPrune(mesh, "--older-than=0", "--export-directory", exportDirectory).Export, nil)
	files, err := os.ReadDir(exportDirectory)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "file count", len(files), 1)
}

func TestPruneSkipsOnlyTheCommitteesOfAFailedGroup(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 10)
	definition := mesh.RegisterCommittee("signers").BuildUpdate().Committees[0]
	definition.StripeCount = 1
	// registerOnGroup registers epochs of name until epochCount are on group, and seals and prunes the others.
	registerOnGroup := func(name string, group topology.GroupID, epochCount int) {
		var unused []registry.Range
		for definition.Name = name; epochCount > 0; definition.Epoch++ {
			mesh.ApplyUpdate(&registry.Update{Committees: []registry.Committee{definition}})
			state, err := mesh.OpenAdmin().FetchRegistry(t.Context())
			meshtest.RequireNoError(t, err)
			if state.FindEpoch(name, definition.Epoch).Stripes[0] == group {
				epochCount--
			} else {
				unused = append(unused, registry.Range{Committee: name, Epoch: definition.Epoch, ThroughRound: registry.AllRounds})
			}
		}
		mesh.ApplyUpdate(&registry.Update{Seals: unused, Prunes: unused})
	}
	registerOnGroup("eur", 0, 2)
	registerOnGroup("usd", 1, 2)
	mesh.KillNodes(5, 6, 7)
	mesh.RunCommand(exitError, "registry", "prune", "--older-than=0", "--timeout=10s").
		RequireText("pruned 1 epochs", `skipped 1 committees, such as "usd"`, "owners of group 1")
}

func TestPruneEndsTheSuspensionOfAKilledRun(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	mesh.ApplyUpdate(&registry.Update{Suspension: registry.Suspension{ID: 1, Epochs: []registry.Range{{Committee: "eur", Epoch: 1}}}})
	mesh.RunCommand(exitSuccess, "registry", "prune", "--older-than=90d")
	mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)
}

// Each run seals the successor as a mistake, a little later after the review than the previous run.
func TestPruneNeverFollowsTheSealOfTheOnlySuccessor(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	administrator := mesh.OpenAdmin()
	for index := range 8 {
		name := fmt.Sprint("eur-", index)
		registerNextEpoch(mesh, mesh.RegisterCommittee(name))
		mistake := &registry.Update{Seals: []registry.Range{{Committee: name, Epoch: 2, ThroughRound: registry.AllRounds}}}
		var sealing errgroup.Group
		_, err := retention.New(administrator).PruneSupersededEpochs(t.Context(), retention.Options{Review: func([]retention.SupersededEpoch) error {
			other := mesh.OpenAdmin()
			sealing.Go(func() error {
				time.Sleep(time.Duration(index) * 3 * time.Millisecond)
				_, err := other.Apply(t.Context(), mistake)
				return err
			})
			return nil
		}})
		meshtest.RequireNoError(t, errors.Join(err, sealing.Wait()))
		state, err := administrator.FetchRegistry(t.Context())
		meshtest.RequireNoError(t, err)
		updates := state.ListUpdates()
		if state.FindEpoch(name, 1).IsSealed(0) && updates[len(updates)-1].LogSize != state.FindEpoch(name, 2).Version {
			t.Fatalf("%s epoch 1 was sealed or pruned after the seal of its only successor", name)
		}
	}
}

func TestFrequentSealsKeepNoOtherCommitteeFromBeingPruned(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 5)
	for _, name := range []string{"chf", "eur", "usd"} {
		registerNextEpoch(mesh, mesh.RegisterCommittee(name))
	}
	var sealing errgroup.Group
	var round atomic.Uint64
	var isDone atomic.Bool
	for range 6 {
		other := mesh.OpenAdmin()
		sealing.Go(func() (err error) {
			for err == nil && !isDone.Load() {
				_, err = other.Apply(t.Context(), &registry.Update{Seals: []registry.Range{{Committee: "eur", Epoch: 2, ThroughRound: round.Add(1)}}})
			}
			return err
		})
	}
	administrator := mesh.OpenAdmin()
	options := retention.Options{ExportDirectory: t.TempDir(), Review: func([]retention.SupersededEpoch) error { return nil }}
	result, err := retention.New(administrator).PruneSupersededEpochs(t.Context(), options)
	isDone.Store(true)
	meshtest.RequireNoError(t, errors.Join(err, sealing.Wait()))
	state, err := administrator.FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	for _, name := range []string{"chf", "eur", "usd"} {
		isPruned := state.FindEpoch(name, 1).IsPruned(registry.AllRounds)
		meshtest.RequireEqual(t, name+" is pruned or is the sealed committee", isPruned || name == "eur", true)
		meshtest.RequireEqual(t, name+" is reported as pruned", slices.Contains(listEpochNames(result.Epochs), meshclient.EpochName{Committee: name, Epoch: 1}), isPruned)
		meshtest.RequireEqual(t, name+" is reported as skipped", slices.Contains(result.SkippedCommittees, name), !isPruned)
	}
}
