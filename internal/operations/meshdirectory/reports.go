package meshdirectory

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/ca"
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
	// NodeClocks has the clocks of the nodes that have answered, or whose peers have. A removal records that of the removed machine.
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

// ReadRecordedRevocations joins the revocation files of the admin and client directories of meshDirectory, so either may be lost.
// With an error, it still returns the content of the other file. Damaged content has no revocations to keep, and is no error.
func ReadRecordedRevocations(meshDirectory string) (recorded credentials.RevokedNodes, err error) {
	for _, directory := range []string{GetAdminDirectory(meshDirectory), GetClientDirectory(meshDirectory)} {
		file, _, readErr := credentials.FindRevokedNodesFile(directory)
		if errors.As(readErr, new(*fs.PathError)) {
			err = errors.Join(err, readErr)
		}
		recorded.Join(file)
	}
	return recorded, err
}

// listRevocationsBeyondBook returns those of FetchedBooks and of listed.
// If the address book is current, it keeps of the latter only what nodes report.
func (r *NodeReports) listRevocationsBeyondBook(listed map[string]topology.KeyGeneration) map[string]topology.KeyGeneration {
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
	return known
}

// writeRevokedNodes creates no file in directory while no key is revoked. The caller must sync directory.
func (m *Mesh) writeRevokedNodes(directory string) error {
	recorded, err := ReadRecordedRevocations(m.Directory)
	if err != nil && !m.Reports.IsAddressBookCurrent {
		return err
	}
	// A removal that is not recorded gets the present time, which rejects no valid receipt.
	file := recorded.BuildSuccessor(&m.AddressBook, m.Reports.listRevocationsBeyondBook(recorded.MinKeyGenerations), m.Reports.readClock(), m.Reports.NodeClocks)
	if len(file.MinKeyGenerations) == 0 && !atomicfile.IsPresent(filepath.Join(directory, credentials.RevokedNodesFile)) {
		return nil
	}
	return writeRevocationFile(directory, &file)
}

func writeRevocationFile(directory string, file *credentials.RevokedNodes) error {
	content, err := file.Format()
	if err != nil {
		return err
	}
	// The notice is first, so a crash leaves no CA file that passes for one without revocations.
	if err := ca.AddRevocationNotice(directory); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(directory, credentials.RevokedNodesFile), content, 0o600)
}

// UpdateRevocationFiles writes the revocations to the admin directory, and to the mesh's client directory if there is one.
func (m *Mesh) UpdateRevocationFiles() error {
	for _, directory := range m.listRevocationDirectories() {
		if err := cmp.Or(m.writeRevokedNodes(directory), atomicfile.SyncDirectory(directory)); err != nil {
			return err
		}
	}
	return nil
}

func (m *Mesh) listRevocationDirectories() []string {
	directories := []string{GetAdminDirectory(m.Directory), GetClientDirectory(m.Directory)}
	return slices.DeleteFunc(directories, func(directory string) bool { return !atomicfile.IsPresent(directory) })
}
