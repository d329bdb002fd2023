package admin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// ErrLogDiverges means that the mesh's registry log does not start with that of an earlier export.
var ErrLogDiverges = errors.New("the mesh's registry log does not continue the earlier export")

// ExportRegistry writes every entry that was chosen before the call, in the format of package registryexport.
// If earlier is not nil, the log must start with that prefix.
func (o *Observer) ExportRegistry(ctx context.Context, output io.Writer, earlier *registry.Checkpoint) (checkpoint registry.Checkpoint, err error) {
	owners := o.listOwners(topology.RegistryGroup)
	fetchPage := func(startIndex uint64) (*qcmeshv1.ExportRegistryResponse, error) {
		page := fetchFirstReply(ctx, o, owners, nodeClient.ExportRegistry, &qcmeshv1.ExportRegistryRequest{StartIndex: startIndex})
		if page.err != nil {
			return nil, fmt.Errorf("read the registry log: %w", page.err)
		}
		index := slices.Index(owners, page.node) // An unresponsive owner would otherwise delay every page.
		owners[0], owners[index] = owners[index], owners[0]
		return page.response, nil
	}
	page, err := fetchPage(0)
	if err != nil {
		return checkpoint, err
	}
	writer, err := registryexport.NewWriter(output, page.Genesis)
	if err != nil {
		return checkpoint, err
	}
	end, hasEarlier, progress := page.Checkpoint, earlier == nil || *earlier == writer.Checkpoint, time.Tick(progressInterval)
	for len(page.Entries) > 0 && writer.Checkpoint.Size < end.GetSize() {
		if err := writer.WriteEntry(page.Entries[0]); err != nil {
			return checkpoint, err
		}
		page.Entries, hasEarlier = page.Entries[1:], hasEarlier || *earlier == writer.Checkpoint
		if len(page.Entries) == 0 && writer.Checkpoint.Size < end.GetSize() {
			if page, err = fetchPage(writer.Checkpoint.Size); err != nil {
				return checkpoint, err
			}
		}
		select {
		case <-progress:
			o.ReportProgress("Exported %d of %d entries.", writer.Checkpoint.Size, end.GetSize())
		default:
		}
	}
	switch checkpoint = writer.Checkpoint; {
	case !bytes.Equal(checkpoint.Head[:], end.GetHeadHash()):
		return checkpoint, fmt.Errorf("the registry log changed during the export: it has head %x at size %d, expected %x at size %d",
			checkpoint.Head, checkpoint.Size, end.GetHeadHash(), end.GetSize())
	case !hasEarlier:
		return checkpoint, ErrLogDiverges
	}
	return checkpoint, writer.WriteCheckpoint()
}
