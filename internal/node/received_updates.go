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

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// A node keeps each update that a command sends it as received-updates/HASH.update,
// beside its data directory. A backup of that directory therefore does not roll
// the files back, and a restore learns every epoch that was ever registered, from
// whichever copy of the admin directory.
const (
	receivedUpdatesDirectory = "received-updates"
	receivedUpdateSuffix     = ".update"
)

// saveReceivedUpdate ignores an update that the registry would reject as unsigned.
func (s *server) saveReceivedUpdate(signed authority.Signed) error {
	isAuthentic := s.config.Genesis.Anchor.Open(signed, new(registry.Update)) == nil
	if !isAuthentic {
		return nil
	}
	return s.config.SaveReceivedFile(filepath.Join(receivedUpdatesDirectory, fmt.Sprintf("%x%s", sha256.Sum256(signed), receivedUpdateSuffix)), signed)
}

// findReceivedUpdates returns the path of each update by its file name.
func (s *server) findReceivedUpdates() (map[string]string, error) {
	paths := make(map[string]string)
	for _, parent := range s.config.ListReceivedDirectories() {
		directory := filepath.Join(parent, receivedUpdatesDirectory)
		files, err := os.ReadDir(directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		for _, file := range files {
			if filepath.Ext(file.Name()) == receivedUpdateSuffix {
				paths[file.Name()] = filepath.Join(directory, file.Name())
			}
		}
	}
	return paths, nil
}

// ListReceivedUpdates pages by file name.
func (s *server) ListReceivedUpdates(_ context.Context, request *qcmeshv1.ListReceivedUpdatesRequest) (*qcmeshv1.ListReceivedUpdatesResponse, error) {
	paths, err := s.findReceivedUpdates()
	if err != nil {
		return nil, err
	}
	page, byteCount := new(qcmeshv1.ListReceivedUpdatesResponse), 0
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		if name < request.PageToken {
			continue
		}
		if byteCount >= logPageBytes {
			page.NextPageToken = name
			break
		}
		signed, err := os.ReadFile(paths[name])
		if err != nil {
			return nil, err
		}
		page.SignedUpdates, byteCount = append(page.SignedUpdates, signed), byteCount+len(signed)
	}
	return page, nil
}
