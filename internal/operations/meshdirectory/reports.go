package meshdirectory

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/credentials"
)

// NodeReports is what a command has learned from the nodes about their keys and clocks.
type NodeReports struct {
	// IsAddressBookCurrent is set if the nodes have confirmed that Mesh.AddressBook lacks none of their revocations, or a rotation overrides them.
	IsAddressBookCurrent bool
	// ReportedGenerations has the minimum key generations that nodes enforce, or that a silent one may. A revocation exceeds them.
	ReportedGenerations map[topology.NodeID]topology.KeyGeneration
	// ClockLag is how far this machine's clock is behind most nodes'. Key generations and removal times include it.
	ClockLag time.Duration
	// NodeClocks has the clocks of the nodes that have answered. A removal records that of the removed machine.
	NodeClocks map[topology.NodeID]credentials.NodeClock
	// FetchedBooks are signed address books of nodes. Client directories also get their revocations.
	FetchedBooks []*topology.AddressBook
}

func (r *NodeReports) readClock() time.Time { return time.Now().Add(r.ClockLag) }

// waitForNextClockGeneration returns a generation above those that earlier commands have taken from the clock.
func (r *NodeReports) waitForNextClockGeneration() topology.KeyGeneration {
	now := r.readClock()
	time.Sleep(now.Truncate(topology.KeyGenerationInterval).Add(topology.KeyGenerationInterval).Sub(now))
	return topology.GetClockGeneration(r.readClock())
}

// listRevocationsBeyondBook returns those of FetchedBooks and of the mesh's client directory.
// If the address book is current, it keeps of the latter only what nodes report.
func (r *NodeReports) listRevocationsBeyondBook(meshDirectory string) (map[string]topology.KeyGeneration, error) {
	// Damaged content has no revocations to keep, and must not block a new one.
	listed, err := credentials.ReadRevokedNodes(GetClientDirectory(meshDirectory))
	if errors.As(err, new(*fs.PathError)) && !r.IsAddressBookCurrent {
		return nil, err
	}
	known := map[string]topology.KeyGeneration{}
	raise := func(name string, generation topology.KeyGeneration) {
		if generation > known[name] {
			known[name] = generation
		}
	}
	for name, generation := range listed {
		if id, _ := topology.ParseNodeID(name); r.IsAddressBookCurrent {
			generation = min(generation, r.ReportedGenerations[id])
		}
		raise(name, generation)
	}
	for _, book := range r.FetchedBooks {
		for id, address := range book.All() {
			raise(id.String(), address.Keys.MinGeneration)
		}
	}
	return known, nil
}

// writeRevokedNodes removes the file if no key is revoked.
func (r *NodeReports) writeRevokedNodes(meshDirectory, clientDirectory string, book *topology.AddressBook) error {
	path := filepath.Join(clientDirectory, credentials.RevokedNodesFile)
	known, err := r.listRevocationsBeyondBook(meshDirectory)
	if err != nil {
		return err
	}
	// Without an earlier file every removal gets the present time, which rejects no valid receipt.
	earlier, _ := credentials.ReadRevokedNodesFile(filepath.Join(GetClientDirectory(meshDirectory), credentials.RevokedNodesFile))
	content, err := earlier.FormatSuccessor(book, known, r.readClock(), r.NodeClocks)
	if err != nil {
		return err
	}
	if content != nil {
		return atomicfile.Write(path, content, 0o600)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
