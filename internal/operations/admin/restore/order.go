package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// orderSender delivers restore orders. An order is valid for one boot of a node, so a node
// that restarts or sets its store aside needs another.
type orderSender struct {
	restorer *Restorer
	// results has nil for a boot that has stored its order, and otherwise its rejection.
	results map[nodeBoot]error
}

type nodeBoot struct {
	node   topology.NodeID
	bootID uint64
}

// beginRestores returns once the groups of restores have recovered from their surviving
// data. They decide nothing until the registry log holds restores.
func (r *Restorer) beginRestores(ctx context.Context, restores []registry.Restore, answering []topology.NodeID) error {
	sender, target, nodes := orderSender{restorer: r, results: map[nodeBoot]error{}}, connection.NewLogTarget(), r.listRestoredOwners(restores)
	if restores[0].Group == topology.RegistryGroup {
		nodes = answering
	}
	return r.connection.WaitUntil(ctx, func() (failure error) {
		current := r.connection.FetchStatuses(ctx, nodes)
		// Rolled-back acceptors without the longest log could choose a second entry for an index.
		if err := target.CheckReached(current); err != nil {
			return err
		}
		for _, restore := range restores {
			for _, owner := range r.connection.ListOwners(restore.Group) {
				err := sender.driveRecovery(ctx, connection.FindStatus(current, owner), restore)
				if errors.Is(err, connection.ErrRejected) {
					return err
				}
				failure = cmp.Or(failure, err)
			}
		}
		return failure
	})
}

// driveRecovery sends the order if owner lacks it, and fails until owner has recovered.
func (s *orderSender) driveRecovery(ctx context.Context, owner connection.StatusReply, restore registry.Restore) error {
	boot := nodeBoot{owner.Node, owner.Response.BootId}
	switch rejection, hasAnswered := s.results[boot]; {
	case rejection != nil: // The boot ID is unchanged, so no restart caused the rejection.
		return fmt.Errorf("begin the restore of group %d: %s %w: %w", restore.Group, owner.Node, connection.ErrRejected, rejection)
	case hasAnswered && owner.Response.NeedsRestore: // After its order, a node reports this only once it has recovered.
		return nil
	case hasAnswered:
		_, failure := connection.CheckStatuses([]connection.StatusReply{owner}, connection.CheckVoting)
		return failure
	}
	order := &registry.RestoreOrder{Restore: restore, BootIDs: []uint64{boot.bootID}}
	request := &qcmeshv1.BeginRestoreRequest{SignedOrder: s.restorer.mesh.Authority.Sign(order)}
	err := connection.CallEach(ctx, s.restorer.connection, []topology.NodeID{owner.Node}, connection.NodeClient.BeginRestore, request)[0].Err
	if err == nil || connection.IsPermanent(err) {
		s.results[boot] = err
	}
	return fmt.Errorf("%s: %w", owner.Node, cmp.Or(err, errors.New("its recovery has not finished")))
}
