package backup

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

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
	// abandonedBooks has, by path, the address books that the mesh has not continued.
	abandonedBooks map[string]*topology.AddressBook
}

// Read verifies the backup in directory, which a Writer may extend meanwhile.
func Read(ctx context.Context, directory string, reportProgress func(format string, arguments ...any)) (*Backup, error) {
	manifest, err := readManifest(directory)
	if err != nil {
		return nil, err
	}
	b := &Backup{directory: directory, manifest: manifest, abandonedBooks: map[string]*topology.AddressBook{}}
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
	genesis := b.getCurrentHistory().Genesis
	if b.signedBook, b.book, err = readAddressBook(filepath.Join(directory, config.AddressBookFile), genesis); err != nil {
		return nil, err
	}
	names, err := fs.Glob(os.DirFS(directory), abandonedBookPattern)
	for _, name := range names {
		path := filepath.Join(directory, name)
		if _, b.abandonedBooks[path], err = readAddressBook(path, genesis); err != nil {
			return nil, err
		}
	}
	return b, err
}

// listLostNodeRevocations describes each abandoned address book that revokes a key which current admits.
func (b *Backup) listLostNodeRevocations(current *topology.AddressBook) (descriptions []string) {
	for _, path := range slices.Sorted(maps.Keys(b.abandonedBooks)) {
		if lost := describeLostRevocations(current, b.abandonedBooks[path]); lost != "" {
			descriptions = append(descriptions, "a rollback has erased "+path+lost)
		}
	}
	return descriptions
}

func (b *Backup) getCurrentHistory() *registryexport.History { return b.histories[len(b.histories)-1] }

func readAddressBook(path string, genesis registry.Genesis) (authority.Signed, *topology.AddressBook, error) {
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
