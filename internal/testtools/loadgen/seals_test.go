package loadgen_test

import (
	"io"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestSealedAnswersAreExcusedOnlyWhereTheRegistryHasASeal(t *testing.T) {
	t.Parallel()
	mesh, config := meshtest.StartMesh(t, 5), loadgen.DefaultConfig()
	config.Rate, config.Duration, config.WarmUp, config.Timeout = 100, time.Second, 0, meshtest.Timeout
	config.CommitteeCount, config.SignerCount, config.ClientCount = 20, 100, 4
	run, err := loadgen.Prepare(t.Context(), mesh.Directory, config, io.Discard)
	meshtest.RequireNoError(t, err)
	defer run.Close()
	meshtest.RequireNoError(t, run.Execute(t.Context()))
	pruned := run.History.Operations[0].Committee
	key := run.History.GetKey(pruned, 0)
	ranges := []registry.Range{{Committee: key.Committee, Epoch: key.Epoch, ThroughRound: registry.AllRounds}}
	mesh.ApplyUpdate(&registry.Update{Seals: ranges, Prunes: ranges})
	meshtest.RequireNoError(t, run.SendAudit(t.Context()))
	run.RecordSeals(t.Context())

	path := filepath.Join(t.TempDir(), "history")
	meshtest.RequireNoError(t, run.History.WriteFile(path))
	meshtest.RunCommand(t, 0, "check", path)
	for index := range run.History.Operations {
		if o := &run.History.Operations[index]; o.Committee != pruned && o.Reason == certificate.ReasonQuorumMet {
			o.Verdict, o.Reason, o.HistoryIncomplete = certificate.VerdictRefuse, certificate.ReasonSealed, true
		}
	}
	meshtest.RequireNoError(t, run.History.WriteFile(path))
	meshtest.RunCommand(t, 1, "check", path).RequireText(string(history.RuleFalseRefusal), "no command had sealed the key")
}

func TestRevokedAnswersAreExcusedOnlyWhereTheRegistryHasARevocation(t *testing.T) {
	t.Parallel()
	mesh, config := meshtest.StartMesh(t, 5), loadgen.DefaultConfig()
	config.Rate, config.Duration, config.WarmUp, config.Timeout = 100, time.Second, 0, meshtest.Timeout
	config.CommitteeCount, config.SignerCount, config.ClientCount = 20, 100, 4
	run, err := loadgen.Prepare(t.Context(), mesh.Directory, config, io.Discard)
	meshtest.RequireNoError(t, err)
	defer run.Close()
	update := new(registry.Update)
	for _, committee := range run.History.Committees {
		update.RevokedSigners = append(update.RevokedSigners, run.History.Lineage[committee.Members[0]].ID)
	}
	mesh.ApplyUpdate(update)
	meshtest.RequireNoError(t, run.Execute(t.Context()))
	run.RecordSeals(t.Context())

	for _, isRecorded := range []bool{true, false} {
		if !isRecorded {
			run.History.Revocations = nil
		}
		report, err := history.Check([]*history.History{run.History}, history.Options{})
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "the history passes", report.ViolationCount == 0, isRecorded)
	}
}
