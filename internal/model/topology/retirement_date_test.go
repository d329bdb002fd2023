package topology

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestRetiredGroupsAreDatedOnceAndOnlyTogether(t *testing.T) {
	layout, book := Layout{Replicas: 5}, &AddressBook{Nodes: make([]Address, 15)}
	dateGroups := func(unixMilli int64) {
		book.DateRetiredGroups(layout, func(GroupID) time.Time { return time.UnixMilli(unixMilli) })
	}
	book.Retire(layout, []GroupID{1})
	dateGroups(0) // The group had no release.
	require.Equal(t, "date of an unused group", book.GetLastRetiredRelease(layout), 1)
	book.Retire(layout, []GroupID{1, 2})
	undated := book.Clone()
	require.Equal(t, "date beside an undated group", book.GetLastRetiredRelease(layout), 0)
	dateGroups(70)
	dateGroups(90)
	var decoded AddressBook
	require.NoError(t, codec.Decode(codec.Append(nil, book), &decoded))
	require.Equal(t, "date of both groups", decoded.GetLastRetiredRelease(layout), 70)
	require.Equal(t, "whether only the dates differ", decoded.HasSameNodes(undated), true)
}
