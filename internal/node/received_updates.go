package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// A node keeps each update that a command sends it as received-updates/HASH.update,
// beside its data directory. A backup of that directory therefore does not roll
// the files back, and a restore learns every epoch that was ever registered, from
// whichever copy of the admin directory.
const receivedUpdateSuffix = ".update"

func (s *server) getReceivedUpdatesDirectory() string {
	return filepath.Join(filepath.Dir(s.config.DataDirectory), "received-updates")
}

// saveReceivedUpdate ignores an update that the registry would reject as unsigned.
func (s *server) saveReceivedUpdate(signed authority.Signed) error {
	isAuthentic := s.config.Genesis.Anchor.Open(signed, new(registry.Update)) == nil
	if !isAuthentic {
		return nil
	}
	directory := s.getReceivedUpdatesDirectory()
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(directory, fmt.Sprintf("%x%s", sha256.Sum256(signed), receivedUpdateSuffix)), signed)
}

// ListReceivedUpdates pages by file name.
func (s *server) ListReceivedUpdates(_ context.Context, request *qcmeshv1.ListReceivedUpdatesRequest) (*qcmeshv1.ListReceivedUpdatesResponse, error) {
	directory := s.getReceivedUpdatesDirectory()
	files, err := os.ReadDir(directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	page, byteCount := new(qcmeshv1.ListReceivedUpdatesResponse), 0
	for _, file := range files {
		if file.Name() < request.PageToken || filepath.Ext(file.Name()) != receivedUpdateSuffix {
			continue
		}
		if byteCount >= logPageBytes {
			page.NextPageToken = file.Name()
			break
		}
		signed, err := os.ReadFile(filepath.Join(directory, file.Name()))
		if err != nil {
			return nil, err
		}
		page.SignedUpdates, byteCount = append(page.SignedUpdates, signed), byteCount+len(signed)
	}
	return page, nil
}
