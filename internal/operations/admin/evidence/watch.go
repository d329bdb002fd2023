package evidence

import (
	"context"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	evidencePollInterval = 500 * time.Millisecond
	// reloadInterval is the age from which a watch replaces its CAs and addresses. It also bounds one poll.
	reloadInterval = 5 * time.Second
)

// WatchProofs calls visit with the logged proofs after resumeToken, and then with each
// new one. It polls, so that each read can use another verifier. It outlasts any outage, and follows
// the mesh's addresses and the files of meshDirectory, from which mesh was opened. It returns only
// when ctx ends, visit fails or a verifier rejects the request.
func WatchProofs(ctx context.Context, mesh *connection.Connection, meshDirectory, resumeToken string, visit func(*qcmeshv1.ListEvidenceResponse) error) error {
	mesh.Timeout = min(mesh.Timeout, reloadInterval)
	for polls, loadedAt := time.Tick(evidencePollInterval), time.Now(); ; {
		page, err := connection.CallAny(ctx, mesh, mesh.ListOwners(topology.RegistryGroup), connection.NodeClient.ListEvidence, &qcmeshv1.ListEvidenceRequest{PageToken: resumeToken, LoggedOnly: true})
		if connection.IsPermanent(err) {
			return fmt.Errorf("list evidence: %w", err)
		}
		if err == nil && page.GetResumeToken() != resumeToken {
			if err := visit(page); err != nil {
				return err
			}
			resumeToken = page.GetResumeToken()
		}
		if page.GetNextPageToken() != "" {
			continue
		}
		select {
		case <-polls:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err != nil || time.Since(loadedAt) >= reloadInterval {
			if err := mesh.Reload(ctx, meshDirectory); err != nil && ctx.Err() == nil {
				mesh.ReportProgress("Retrying: %v", err)
			}
			loadedAt = time.Now()
		}
	}
}
