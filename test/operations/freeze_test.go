package operations

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// mountVolume moves directory to a new ext4 file system on a loop device, until the test ends.
func mountVolume(t *testing.T, directory string) {
	image := filepath.Join(t.TempDir(), "volume.img")
	for _, arguments := range [][]string{{"mkfs.ext4", "-q", "-d", directory, image, "32M"}, {"mount", "-o", "loop", image, directory}} {
		if output, err := exec.Command(arguments[0], arguments[1:]...).CombinedOutput(); err != nil {
			t.Skipf("the test needs root and a loop device; %s: %v: %s", arguments[0], err, output)
		}
	}
	t.Cleanup(func() { meshtest.RequireNoError(t, exec.Command("umount", "--lazy", directory).Run()) })
}

func TestNodeAnswersAndAcknowledgesNothingWhileAVolumeIsFrozen(t *testing.T) {
	t.Parallel()
	for _, content := range []string{"data", "anchor"} {
		t.Run(content, func(t *testing.T) {
			t.Parallel()
			mesh := meshtest.StartMesh(t, 5)
			committee, volume := mesh.RegisterCommittee("eur"), config.GetDataDirectory(mesh.Directory, 0)
			mesh.KillNodes(0)
			if content == "anchor" {
				volume = t.TempDir()
				meshtest.RequireNoError(t, os.Remove(getAnchorPath(mesh, 0)))
				meshtest.RequireNoError(t, os.Symlink(filepath.Join(volume, "anchor.bin"), getAnchorPath(mesh, 0)))
			}
			mountVolume(t, volume)
			mesh.StartNodes(0)
			mesh.KillNodes(3, 4) // Every majority now needs node-0.
			mesh.RequireReason(meshtest.SignFirst(committee, 1), certificate.ReasonQuorumMet)

			thawVolume := func() error { return exec.Command("fsfreeze", "--unfreeze", volume).Run() }
			meshtest.RequireNoError(t, exec.Command("fsfreeze", "--freeze", volume).Run())
			t.Cleanup(func() { _ = thawVolume() })
			verifier, _ := mesh.OpenClient()
			ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second) // The client retries a hold until then.
			defer cancel()
			result, err := verifier.Verify(ctx, meshtest.SignFirst(committee, 2))
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "verdict", result.Verdict, certificate.VerdictHold)
			waitForPage(t, mesh, 0, "/healthz", "ok\n")
			waitForPage(t, mesh, 0, "/readyz", "frozen or stalled")

			meshtest.RequireNoError(t, thawVolume())
			mesh.RequireReason(meshtest.SignFirst(committee, 2), certificate.ReasonQuorumMet)
			waitForPage(t, mesh, 0, "/readyz", "ok\n")
		})
	}
}
