package registrylog

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// groupList caches listGroups for one address book and group count.
type groupList struct {
	book       *topology.AddressBook
	groupCount int
	groups     []topology.GroupID
}

// listGroups returns, in order, the groups that this node knows to exist and not to
// be retired. The caller must not modify the result.
func (l *Log) listGroups() []topology.GroupID {
	cached, book, groupCount := &l.gossip.groupList, l.addressBook.book, l.host.GetGroupCount()
	if cached.book != book || cached.groupCount != groupCount {
		*cached = groupList{book: book, groupCount: groupCount}
		for group := range topology.GroupID(groupCount) {
			if !book.IsRetired(l.host.Layout, group) {
				cached.groups = append(cached.groups, group)
			}
		}
	}
	return cached.groups
}

// skipRetiredGroups ends the wait of an entry's barriers for retired groups. Their epochs were all
// pruned, so they accept nothing, even if a restored log has yet to replay the prunes.
func (l *Log) skipRetiredGroups(entry *entryBarriers) {
	for index, waiting := range slices.Backward(entry.waiting) {
		if l.addressBook.book.IsRetired(l.host.Layout, waiting.group) {
			entry.endWait(index)
		}
	}
}
