package meshdirectory

import (
	"fmt"
	"os"
	"strconv"

	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// pendingVersionFile holds the version of an address book from before a change
// writes it to any node's directory, until the admin directory has it.
const pendingVersionFile = "address-book.pending"

// StaleAdminAdvice tells an operator how to update the admin directory's address book.
const StaleAdminAdvice = "use its newest copy, or replace its " + config.AddressBookFile + " with the newest *address-book.bin from a node's directory"

// findUsedVersion returns the version of current, the admin directory's book, or that of an interrupted
// change. It fails if a local node directory shows that the admin directory is an old copy.
// A change would otherwise sign a second book with a version that is in use.
func (m *Mesh) findUsedVersion(current *topology.AddressBook) (uint64, error) {
	content, _ := os.ReadFile(m.getPendingFiles().getVersionPath())
	maxVersion := current.Version
	if pendingVersion, err := strconv.ParseUint(string(content), 10, 64); err == nil && topology.IsSameGeneration(pendingVersion, maxVersion) {
		maxVersion = max(maxVersion, pendingVersion)
	}
	err := parallel.RunEach(m.ListNodes(), func(id topology.NodeID) error {
		var book topology.AddressBook
		directory := config.GetNodeDirectory(m.Directory, id)
		// A missing or unreadable book shows nothing.
		if _, err := config.ReadAddressBook(directory, m.Genesis.Anchor, &book); err == nil && book.Version > maxVersion {
			return fmt.Errorf("the admin directory is out of date: it has address book version %d, and %s has %d; %s",
				current.Version, directory, book.Version, StaleAdminAdvice)
		}
		return nil
	})
	return maxVersion, err
}
