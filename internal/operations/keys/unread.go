package keys

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/membership"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// describeUnreadRevocations returns the question for the operator if a majority of some group of book, other than ignoredGroups,
// may have stored a revocation that statuses lack. A new generation would drop it. Otherwise it returns "".
//
// A node that is neither ready nor trusted may be from an older image, together with its address book, so it rules out no revocation.
// If all nodes with valid keys answer, nothing more can be learned.
func (a *Manager) describeUnreadRevocations(book *topology.AddressBook, statuses []meshclient.StatusReply, ignoredGroups []topology.GroupID) string {
	answers := map[topology.NodeID]*qcmeshv1.GetStatusResponse{}
	for _, status := range statuses {
		answers[status.Node] = status.Response
	}
	var unread []topology.NodeID
	for group := range topology.GroupID(book.CountGroups(a.Layout)) {
		if book.IsRetired(a.Layout, group) || slices.Contains(ignoredGroups, group) {
			continue
		}
		var silent []topology.NodeID
		currentCount := 0
		for _, node := range a.ListOwners(group) {
			switch status := answers[node]; {
			case status.GetReady() || meshclient.HasTrust(status, quorum.Trusted):
				currentCount++
			case status == nil && !book.GetKeys(node).AwaitsReplacement:
				silent = append(silent, node)
			}
		}
		if currentCount < a.Layout.BlockingCount() {
			unread = append(unread, silent...)
		}
	}
	if len(unread) == 0 {
		return ""
	}
	return fmt.Sprintf("the command undoes any revocation that this admin directory lacks and that only the stopped nodes %s have; start them, or continue only with the newest admin directory",
		membership.FormatNodeList(unread))
}
