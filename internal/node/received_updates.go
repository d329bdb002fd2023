package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/anchordirectory"
	"github.com/wilhaven/qcmesh/internal/node/config"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// A node keeps what a restore needs in received-updates/, in its anchor directory, so that
// a backup of its data directory does not roll it back.
//
//	HASH.update                   an update that a command sent to this node, or that it has voted for
//	HASH.proofs                   an entry with only the proofs of one that it has voted for (received_archive.go)
//	LOGSIZE-HEAD-RESTOREID.entry  the valid updates and the proofs of a log entry (received_entries.go)
//	ID-MININCARNATION.order       empty: a restore order
const (
	receivedUpdateSuffix = ".update"
	receivedProofsSuffix = ".proofs"
	receivedEntryFormat  = "%012d-%x-%d.entry"
	receivedOrderFormat  = "%d-%d.order"
)

func saveReceivedFile(node *config.Node, name string, content []byte) error {
	directory := node.GetReceivedUpdatesDirectory()
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(directory, name), content)
}

// saveReceivedUpdate ignores an update that the registry would reject as unsigned.
func (s *server) saveReceivedUpdate(signed authority.Signed) error {
	isAuthentic := s.config.Genesis.Anchor.Open(signed, new(registry.Update)) == nil
	if !isAuthentic {
		return nil
	}
	return saveReceivedFile(s.config, formatUpdateName(signed), signed)
}

func formatUpdateName(signed authority.Signed) string {
	return fmt.Sprintf("%x%s", sha256.Sum256(signed), receivedUpdateSuffix)
}

func (s *server) saveReceivedOrder(order *registry.RestoreOrder) error {
	return saveReceivedFile(s.config, fmt.Sprintf(receivedOrderFormat, order.ID, order.MinIncarnation), nil)
}

// findReceivedFiles returns the path of each file by its name, for the node's own directories and for
// otherAnchorDirectories. With an error, it returns those of the other directories.
func (s *server) findReceivedFiles(otherAnchorDirectories ...string) (map[string]string, error) {
	paths := make(map[string]string)
	var failures []error
	directories := append(s.config.ListEarlierReceivedUpdatesDirectories(), s.config.GetReceivedUpdatesDirectory())
	for _, directory := range otherAnchorDirectories {
		directories = append(directories, filepath.Join(directory, config.ReceivedUpdatesDirectory))
	}
	for _, directory := range directories {
		files, err := os.ReadDir(directory)
		if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, err)
		}
		for _, file := range files {
			// A name determines its content, but a crash can leave an entry's file partial.
			path := filepath.Join(directory, file.Name())
			if other, isListed := paths[file.Name()]; !isListed || getFileSize(path) > getFileSize(other) {
				paths[file.Name()] = path
			}
		}
	}
	return paths, errors.Join(failures...)
}

// getFileSize returns -1 for a file that cannot be examined.
func getFileSize(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return -1
	}
	return info.Size()
}

// parseEntryName returns an entry without its content, or nil for another kind of file.
func parseEntryName(name string) *qcmeshv1.ReceivedEntry {
	entry := &qcmeshv1.ReceivedEntry{Checkpoint: new(qcmeshv1.Checkpoint)}
	if _, err := fmt.Sscanf(name+"\n", receivedEntryFormat+"\n", &entry.Checkpoint.Size, &entry.Checkpoint.HeadHash, &entry.RestoreId); err != nil {
		return nil
	}
	return entry
}

// ListReceivedUpdates pages by file name. It reports a file that it cannot read, because another node may have a copy.
func (s *server) ListReceivedUpdates(ctx context.Context, request *qcmeshv1.ListReceivedUpdatesRequest) (*qcmeshv1.ListReceivedUpdatesResponse, error) {
	if err := s.confirmCaller(ctx); err != nil {
		return nil, err
	}
	page := new(qcmeshv1.ListReceivedUpdatesResponse)
	related, err := anchordirectory.ListRelated(s.config, request.AnchorDirectory)
	if err != nil && s.config.GetGroup() == topology.RegistryGroup { // The other groups keep only orders.
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	paths, err := s.findReceivedFiles(related...)
	if err != nil {
		page.ReadErrors = append(page.ReadErrors, err.Error())
	}
	byteCount := 0
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		var id, minIncarnation uint64
		if _, err := fmt.Sscanf(name, receivedOrderFormat, &id, &minIncarnation); err == nil {
			page.RestoreId, page.MinIncarnation = max(page.RestoreId, id), max(page.MinIncarnation, minIncarnation)
		}
		entry := parseEntryName(name)
		if filepath.Ext(name) == receivedProofsSuffix {
			entry = new(qcmeshv1.ReceivedEntry) // Without a checkpoint, no log is known to have held it.
		}
		if request.OmitFiles || name < request.PageToken || entry == nil && filepath.Ext(name) != receivedUpdateSuffix {
			continue
		}
		if byteCount >= logPageBytes {
			page.NextPageToken = name
			break
		}
		content, err := os.ReadFile(paths[name])
		switch byteCount += len(content); {
		case err != nil:
			page.ReadErrors = append(page.ReadErrors, err.Error())
		case entry != nil:
			entry.Entry, page.Entries = content, append(page.Entries, entry)
		default:
			page.SignedUpdates = append(page.SignedUpdates, content)
		}
	}
	return page, nil
}
