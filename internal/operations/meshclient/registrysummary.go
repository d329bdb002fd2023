package meshclient

import (
	"cmp"
	"context"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// RegistrySummary describes the revoked signers and the disabled epochs, by the log of one registry owner.
type RegistrySummary struct {
	// RevokedSignerCount counts stored revocations, and includes the descendants of a revoked ID.
	RevokedSignerCount        uint32 `json:"revokedSignerCount"`
	PendingRevokedSignerCount uint32 `json:"pendingRevokedSignerCount"`
	DisabledEpochCount        uint32 `json:"disabledEpochCount"`
	// DisabledEpochs has only the first ones.
	DisabledEpochs []DisabledEpoch `json:"disabledEpochs"`
}

// DisabledEpoch is not entirely sealed, and cannot reach its threshold.
type DisabledEpoch struct {
	EpochName
	AttainableWeight uint32 `json:"attainableWeight"`
	Threshold        uint32 `json:"threshold"`
}

// fetchRegistrySummary asks the ready registry owners in statuses, longest log first. It returns nil if none answers.
func (o *Observer) fetchRegistrySummary(ctx context.Context, statuses []StatusReply) *RegistrySummary {
	owners := slices.DeleteFunc(ListReady(statuses), func(status StatusReply) bool { return o.Layout.Group(status.Node) != topology.RegistryGroup })
	if len(owners) == 0 {
		return nil
	}
	slices.SortStableFunc(owners, func(a, b StatusReply) int {
		return cmp.Compare(b.Response.Checkpoint.GetSize(), a.Response.Checkpoint.GetSize())
	})
	ctx, cancel := context.WithTimeout(ctx, SurveyTimeout)
	defer cancel()
	response, err := CallAny(ctx, o, ListAnswering(owners), NodeClient.GetStatus, &qcmeshv1.GetStatusRequest{SummarizeRegistry: true})
	message := response.GetRegistrySummary()
	if err != nil || message == nil {
		return nil
	}
	summary := &RegistrySummary{
		RevokedSignerCount: message.RevokedSignerCount, PendingRevokedSignerCount: message.PendingRevokedSignerCount,
		DisabledEpochCount: message.DisabledEpochCount, DisabledEpochs: []DisabledEpoch{},
	}
	for _, epoch := range message.DisabledEpochs {
		summary.DisabledEpochs = append(summary.DisabledEpochs, DisabledEpoch{EpochName{epoch.Committee, epoch.Epoch}, epoch.AttainableWeight, epoch.Threshold})
	}
	return summary
}
