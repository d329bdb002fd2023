package meshdirectory

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/parallel"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
)

// pendingVersionFile holds the version of an address book from before a change
// writes it to any node's directory, until the admin directory has it.
const pendingVersionFile = "address-book.pending"

// StaleAdminAdvice tells an operator how to update the admin directory's address book.
const StaleAdminAdvice = "use its newest copy, or replace its " + config.AddressBookFile + " with the newest one from a node's directory"

func (m *Mesh) getPendingVersionPath() string {
	return filepath.Join(GetAdminDirectory(m.Directory), pendingVersionFile)
}

// beginAddressBookChange fails if a local node directory shows that the admin
// directory, whose book is current, is an old copy. The change would otherwise
// sign a second book with a version that is in use.
func (m *Mesh) beginAddressBookChange(current *topology.AddressBook) error {
	nextVersion, maxVersion := strconv.FormatUint(current.Version+1, 10), current.Version
	if pendingVersion, _ := os.ReadFile(m.getPendingVersionPath()); string(pendingVersion) == nextVersion {
		maxVersion++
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
	if err != nil {
		return err
	}
	return atomicfile.WriteDurably(m.getPendingVersionPath(), []byte(nextVersion))
}
