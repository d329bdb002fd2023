package backup

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// A poll that meets two unresponsive owners still ends within a second of the previous one.
const (
	exportPollInterval = 200 * time.Millisecond
	exportHedgeDelay   = 150 * time.Millisecond
)

var (
	// ErrLogDiverges means that the mesh's registry log does not start with that of an earlier export.
	ErrLogDiverges = errors.New("the mesh's registry log does not continue the earlier export")
	// ErrLogChanged means that the entries of an export do not lead to the checkpoint with which it began.
	ErrLogChanged = errors.New("the registry log changed during the export")
	// ErrNoReply marks the errors of an Exporter that a later call may not have.
	ErrNoReply = errors.New("group 0 gives no answer")
)

// Exporter reads the registry log and the address book from the registry group. It is not safe for concurrent use.
type Exporter struct {
	observer *meshclient.Observer
	// owners starts with the one that answered last. An unresponsive one would otherwise delay every page.
	owners     []topology.NodeID
	hedgeDelay time.Duration
}

// NewExporter returns an exporter that uses the connections of o.
func NewExporter(o *meshclient.Observer) *Exporter {
	return &Exporter{observer: o, owners: o.ListOwners(topology.RegistryGroup), hedgeDelay: meshclient.HedgeDelay}
}

// PollExporter calls poll five times a second, until ctx ends or poll fails with another error than ErrNoReply or ErrLogChanged.
// It follows the mesh's addresses and the files of meshDirectory.
func PollExporter(ctx context.Context, meshDirectory string, options meshclient.Options, poll func(context.Context, *Exporter) error) error {
	exporter := &Exporter{hedgeDelay: exportHedgeDelay}
	return meshclient.PollRegistryGroup(ctx, meshDirectory, options, exportPollInterval, func(ctx context.Context, observer *meshclient.Observer) (bool, error) {
		if exporter.observer = observer; len(exporter.owners) != len(observer.Addresses.Nodes) {
			exporter.owners = observer.ListNodes()
		}
		err := poll(ctx, exporter)
		if errors.Is(err, ErrNoReply) || errors.Is(err, ErrLogChanged) {
			if ctx.Err() == nil {
				options.ReportProgress("warning: %v", err)
			}
			return false, nil
		}
		return false, err
	})
}

func markRetryable(err error) error {
	if meshclient.IsPermanent(err) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrNoReply, err)
}

// FetchPage returns entries from startIndex on. Its checkpoint covers every entry that was chosen before the call.
func (e *Exporter) FetchPage(ctx context.Context, startIndex uint64) (*qcmeshv1.ExportRegistryResponse, error) {
	page := meshclient.FetchHedgedReply(ctx, e.observer, e.hedgeDelay, e.owners, meshclient.NodeClient.ExportRegistry, &qcmeshv1.ExportRegistryRequest{StartIndex: startIndex})
	if page.Err != nil {
		return nil, fmt.Errorf("read the registry log: %w", markRetryable(page.Err))
	}
	index := slices.Index(e.owners, page.Node)
	e.owners[0], e.owners[index] = e.owners[index], e.owners[0]
	return page.Response, nil
}

// CopyEntries writes the entries up to the checkpoint of page, which must start where writer ends. It calls visit after each.
func (e *Exporter) CopyEntries(ctx context.Context, page *qcmeshv1.ExportRegistryResponse, writer *registryexport.Writer, visit func()) (err error) {
	end, entries, progress := page.Checkpoint, page.Entries, time.Tick(meshclient.ProgressInterval)
	for len(entries) > 0 && writer.Checkpoint.Size < end.GetSize() {
		if err := writer.WriteEntry(entries[0]); err != nil {
			return err
		}
		visit()
		if entries = entries[1:]; len(entries) == 0 && writer.Checkpoint.Size < end.GetSize() {
			if page, err = e.FetchPage(ctx, writer.Checkpoint.Size); err != nil {
				return err
			}
			entries = page.Entries
		}
		select {
		case <-progress:
			e.observer.ReportProgress("Exported %d of %d entries.", writer.Checkpoint.Size, end.GetSize())
		default:
		}
	}
	if actual := writer.Checkpoint; !bytes.Equal(actual.Head[:], end.GetHeadHash()) {
		return fmt.Errorf("%w: it has head %x at size %d, expected %x at size %d", ErrLogChanged, actual.Head, actual.Size, end.GetHeadHash(), end.GetSize())
	}
	return nil
}

// FetchAddressBook returns the newest address book of a majority of the owners, and so one with every
// confirmed revocation. It returns nil if that is known, which may be nil itself, and has knownVersion.
func (e *Exporter) FetchAddressBook(ctx context.Context, anchor authority.Anchor, known authority.Signed, knownVersion uint64) (newest authority.Signed, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var version uint64
	knownHash := sha256.Sum256(known)
	replies, request := make(chan meshclient.Reply[qcmeshv1.GetAddressBookResponse], len(e.owners)), &qcmeshv1.GetAddressBookRequest{KnownHash: knownHash[:]}
	silent := *e.observer // One stopped owner is no reason for a message.
	silent.ReportProgress = func(string, ...any) {}
	for _, owner := range e.owners {
		go func() {
			replies <- meshclient.FetchFirstReply(ctx, &silent, []topology.NodeID{owner}, meshclient.NodeClient.GetAddressBook, request)
		}()
	}
	missingCount := topology.Layout{Replicas: len(e.owners)}.Majority()
	for range e.owners {
		result := <-replies
		if signed := result.Response.GetSignedAddressBook(); len(signed) > 0 {
			var book *topology.AddressBook
			if book, result.Err = topology.OpenAddressBook(anchor, nil, signed); result.Err == nil && book.Version > version {
				newest, version = signed, book.Version
			}
		} else if result.Err == nil && knownVersion >= version {
			newest, version = nil, knownVersion
		}
		if result.Err != nil {
			err = result.Err
		} else if missingCount--; missingCount == 0 {
			return newest, nil
		}
	}
	return nil, fmt.Errorf("read the address book: %w", markRetryable(err))
}

// ExportRegistry writes every entry that was chosen before the call, in the format of package registryexport.
// If earlier is not nil, the log must start with that prefix.
func ExportRegistry(ctx context.Context, o *meshclient.Observer, output io.Writer, earlier *registry.Checkpoint) (checkpoint registry.Checkpoint, err error) {
	exporter := NewExporter(o)
	page, err := exporter.FetchPage(ctx, 0)
	if err != nil {
		return checkpoint, err
	}
	writer, err := registryexport.NewWriter(output, page.Genesis)
	if err != nil {
		return checkpoint, err
	}
	hasEarlier := earlier == nil || *earlier == writer.Checkpoint
	if err := exporter.CopyEntries(ctx, page, writer, func() { hasEarlier = hasEarlier || *earlier == writer.Checkpoint }); err != nil {
		return checkpoint, err
	}
	if !hasEarlier {
		return checkpoint, ErrLogDiverges
	}
	return writer.Checkpoint, writer.WriteCheckpoint()
}
