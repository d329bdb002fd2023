package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
)

// Backup is a backup whose hash chains, signatures and proofs are verified.
type Backup struct {
	directory string
	manifest  *Manifest
	// histories corresponds to manifest.Logs.
	histories  []*registryexport.History
	signedBook authority.Signed
	book       *topology.AddressBook
}

// Read verifies the backup in directory, which a Writer may extend meanwhile.
func Read(ctx context.Context, directory string, reportProgress func(format string, arguments ...any)) (*Backup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	b := &Backup{directory: directory, manifest: manifest}
	for _, log := range manifest.Logs {
		history, err := registryexport.Replayer{ReportProgress: reportProgress}.ReplayPrefix(ctx, log.getPrefix(directory))
		if err != nil {
			return nil, err
		}
		if err := manifest.checkGenesis(log.Name, history.Genesis); err != nil {
			return nil, err
		}
		b.histories = append(b.histories, history)
	}
	if b.signedBook, b.book, err = readAddressBook(directory, b.getCurrentHistory().Genesis); err != nil {
		return nil, err
	}
	return b, nil
}

func (b *Backup) getCurrentHistory() *registryexport.History { return b.histories[len(b.histories)-1] }

func readAddressBook(directory string, genesis registry.Genesis) (authority.Signed, *topology.AddressBook, error) {
	path := filepath.Join(directory, config.AddressBookFile)
	signed, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	book, err := topology.OpenAddressBook(genesis.Anchor, nil, signed)
	if err != nil {
		return nil, nil, fmt.Errorf("%s is damaged or from another mesh: %w", path, err)
	}
	return signed, book, nil
}
