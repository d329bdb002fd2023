package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// keepLateRevocations precedes the publication of a generation's first address book, with which nodes drop the revocations
// that it lacks. It makes a majority of the registry group reject the previous key's books, so that no further revocation can
// succeed, and then adds those that have arrived there since the command's first read.
func (a *Admin) keepLateRevocations(ctx context.Context) error {
	fence := &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: a.mesh.Authority.Sign(topology.NewFence(len(a.mesh.Authority.Chain)))}
	statuses, err := a.waitForQuorum(ctx, func(ctx context.Context) ([]statusReply, error) {
		var fenced []topology.NodeID
		for _, result := range callEach(ctx, &a.Observer, a.listOwners(topology.RegistryGroup), nodeClient.InstallAddressBook, fence) {
			if result.err == nil {
				fenced = append(fenced, result.node)
			}
		}
		return a.fetchStatuses(ctx, fenced), nil
	})
	if err != nil {
		return fmt.Errorf("the admin directory has the key of generation %d, but the nodes lack its address book; run `qcmesh authority rotate`: %w", len(a.mesh.Authority.Chain), err)
	}
	late, book := a.joinReportedGenerations(statuses), &a.mesh.AddressBook
	maps.DeleteFunc(late, func(node topology.NodeID, generation topology.KeyGeneration) bool {
		// Generation 1 is a revocation in the registry log, which a rotation does not undo.
		return !book.Has(node) || generation <= max(book.GetKeys(node).MinGeneration, 1)
	})
	if len(late) == 0 {
		return nil
	}
	a.ReportProgress("warning: the previous authority key has revoked or replaced %v during this command, so they have no valid key; "+
		"replace them, or name them in --reinstate of another rotation", slices.Sorted(maps.Keys(late)))
	return a.mesh.RevokeThrough(late)
}
