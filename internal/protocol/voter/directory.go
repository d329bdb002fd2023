package voter

import (
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/collector/directory"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
)

// FillDirectory gives the directory with which a verifier collects votes the addresses and the group size of its address book.
func FillDirectory(filled *directory.Directory, log *registrylog.Log) {
	book := log.Members.GetAddressBook()
	filled.SetNodes(book.Version, ListKnownNodes(log, book.ListMembers()))
	if book.Growth >= topology.GrowthCounted {
		filled.GroupSize.ConfirmGrowth()
	}
}
