package keys

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// keepLateRevocations precedes the publication of a generation's first address book, with which nodes drop the revocations
// that it lacks. It makes a majority of the registry group reject the previous key's books, so that no further revocation can
// succeed, and then adds those that have arrived there since the command's first read.
func (a *Manager) keepLateRevocations(ctx context.Context) error {
	fence := &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: a.Mesh.Authority.Sign(topology.NewFence(len(a.Mesh.Authority.Chain)))}
	statuses, err := a.WaitForQuorum(ctx, func(ctx context.Context) ([]meshclient.StatusReply, error) {
		var fenced []topology.NodeID
		for _, result := range meshclient.CallEach(ctx, &a.Observer, a.ListOwners(topology.RegistryGroup), meshclient.NodeClient.InstallAddressBook, fence) {
			if result.Err == nil {
				fenced = append(fenced, result.Node)
			}
		}
		return a.FetchStatuses(ctx, fenced), nil
	})
	if err != nil {
		return fmt.Errorf("the admin directory has the key of generation %d, but the nodes lack its address book; run `qcmesh authority rotate`: %w", len(a.Mesh.Authority.Chain), err)
	}
	late, book := a.JoinReportedGenerations(statuses), &a.Mesh.AddressBook
	maps.DeleteFunc(late, func(node topology.NodeID, generation topology.KeyGeneration) bool {
		// Generation 1 is a revocation in the registry log, which a rotation does not undo.
		return !book.Has(node) || generation <= max(book.GetKeys(node).MinGeneration, 1)
	})
	if len(late) == 0 {
		return nil
	}
	a.ReportProgress("warning: the previous authority key has revoked or replaced %v during this command, so they have no valid key; "+
		"replace them, or name them in --reinstate of another rotation", slices.Sorted(maps.Keys(late)))
	return a.Mesh.RevokeThrough(late)
}
