package verdicts

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func TestAuditorWatchesEvidence(t *testing.T) {
	t.Parallel()
	mesh, directory := startMesh(t, 5), t.TempDir()
	mesh.RunCommand(0, "identity", "issue", "auditor/risk", "--output", directory)
	auditor, _ := meshtest.OpenClient(t, directory)
	meshtest.WaitUntil(t, func() error {
		stream, err := auditor.Service(mesh.endpoints[0]).WatchEvidence(t.Context(), new(qcmeshv1.WatchEvidenceRequest))
		if err != nil || stream.Receive() {
			return err
		}
		return stream.Err()
	})
}
