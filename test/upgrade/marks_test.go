package upgrade

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/node"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/admin/report"
	"github.com/wilhaven/qcmesh/internal/operations/admin/retention"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// fullFS reports no free space, so a store on it suspends its conversion.
type fullFS struct{ storage.OSFS }

func (fullFS) GetFreeBytes(string) (uint64, error) { return 0, nil }

func TestExposureAndRetentionAreCompleteDuringAConversion(t *testing.T) {
	runOnFixtures(t, []string{"large-store"}, func(t *testing.T, mesh *fixture) {
		const acceptanceCount = 16690
		nodeConfig, err := config.Load(mesh.Directory, 0)
		meshtest.RequireNoError(t, err)
		var running errgroup.Group
		running.Go(func() error {
			return node.RunWithFileSystem(t.Context(), nodeConfig, slog.New(slog.DiscardHandler), fullFS{})
		})
		t.Cleanup(func() {
			if err := running.Wait(); !errors.Is(err, context.Canceled) {
				meshtest.RequireNoError(t, err)
			}
		})
		administrator := mesh.OpenAdmin()
		var firstUse time.Time
		meshtest.WaitUntil(t, func() error {
			exposure, err := administrator.Reports.FetchExposure(t.Context(), report.ExposureQuery{Signers: []string{"jpy/0"}})
			if err == nil && len(exposure.IncompleteGroups) > 0 {
				return fmt.Errorf("groups %v did not answer", exposure.IncompleteGroups)
			}
			if err == nil {
				meshtest.RequireEqual(t, "release count", len(exposure.Releases), acceptanceCount)
				firstUse = slices.MinFunc(exposure.Releases, func(a, b *report.Release) int { return a.Time.Compare(b.Time) }).Time
			}
			return err
		})

		// Only the times in the records of epoch 1 can expire epoch 0.
		mesh.ApplyUpdate(&registry.Update{Committees: []registry.Committee{{Name: "jpy", Epoch: 0, Threshold: 1, Members: []string{"jpy/0"}}, {Name: "jpy", Epoch: 2, Threshold: 1, Members: []string{"jpy/0"}}}})
		start := time.Now()
		result, err := administrator.Retention.PruneSupersededEpochs(t.Context(), retention.Options{Age: time.Nanosecond, DryRun: true})
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "expired and younger epochs", []int{len(result.Epochs), result.YoungerEpochCount}, []int{1, 1})
		// The first use is in a run that has no times. SupersededAt adds up to the duration of the call.
		if actual, latest := result.Epochs[0].SupersededAt, firstUse.Add(time.Since(start)+time.Millisecond); actual.After(latest) {
			t.Errorf("epoch 0 was superseded at %s, expected at most %s", actual, latest)
		}

		mesh.RunCommand(exitSuccess, "registry", "prune", "--json", "--older-than=0", "--export-directory", t.TempDir()).DecodeJSON(result)
		content, err := os.ReadFile(result.Export.Path)
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "line count", strings.Count(string(content), "\n"), acceptanceCount)
	})
}
