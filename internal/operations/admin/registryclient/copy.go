package registryclient

import (
	"context"
	"fmt"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/journal"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// recentUpdatesTimeout bounds the delay that CopyRecentUpdates adds to a command.
const recentUpdatesTimeout = time.Second

// CopyRecentUpdates adds to the journal the updates after its last confirmation,
// from the first registry owner that answers. It is for commands that do not read
// the whole log: it builds no state, needs no majority and confirms nothing.
func (c *Client) CopyRecentUpdates(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, recentUpdatesTimeout)
	defer cancel()
	index, err := c.journal.ReadIndex()
	if err != nil {
		return err
	}
	for _, owner := range c.connection.ListOwners(topology.RegistryGroup) {
		err = c.copyLoggedUpdates(ctx, owner, index, index.GetConfirmedSize())
		if err == nil {
			break
		}
	}
	return err
}

func (c *Client) copyLoggedUpdates(ctx context.Context, id topology.NodeID, index *journal.Index, entryIndex uint64) error {
	for {
		page, err := c.connection.GetNodeClient(id).ReadRegistryLog(ctx, &qcmeshv1.ReadRegistryLogRequest{StartIndex: entryIndex, Local: true})
		if err != nil {
			return err
		}
		for _, encoded := range page.Entries {
			var entry registry.Entry
			if err := codec.Decode(encoded, &entry); err != nil {
				return err
			}
			for indexInEntry, signed := range entry.Updates {
				if _, err := c.journal.AppendIfCurrent(index, c.mesh.Authority.Chain, entryIndex, indexInEntry, signed); err != nil {
					return err
				}
			}
			entryIndex++
		}
		if len(page.Entries) == 0 || entryIndex >= page.Checkpoint.GetSize() {
			return nil
		}
	}
}

// CollectReceivedUpdates adds to the journal the updates that the registry owners
// keep outside their data directories. After a rollback of every disk, these are
// the mesh's only trace of what another copy of the admin directory registered.
func (c *Client) CollectReceivedUpdates(ctx context.Context, logSize uint64) error {
	index, err := c.journal.ReadIndex()
	if err != nil {
		return err
	}
	for _, owner := range c.connection.ListOwners(topology.RegistryGroup) {
		for request := new(qcmeshv1.ListReceivedUpdatesRequest); ; {
			page, err := connection.CallAny(ctx, c.connection, []topology.NodeID{owner}, connection.NodeClient.ListReceivedUpdates, request)
			if err != nil {
				return fmt.Errorf("list the received updates: %w", err)
			}
			for _, signed := range page.SignedUpdates {
				isIgnored, err := c.journal.AppendIfCurrent(index, c.mesh.Authority.Chain, logSize, 0, signed)
				if err != nil {
					return err
				}
				if isIgnored {
					c.connection.ReportProgress("warning: ignoring update %x at %s, which is not in the journal and has a superseded key's signature; "+
						"if it was yours, do not register its committee epochs again", registry.HashUpdate(signed), owner)
				}
			}
			if page.NextPageToken == "" {
				break
			}
			request = &qcmeshv1.ListReceivedUpdatesRequest{PageToken: page.NextPageToken}
		}
	}
	return nil
}
