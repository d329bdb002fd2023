package anchor

import (
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestAnchorListsTheLastValueOfEachEarlierIncarnation(t *testing.T) {
	path := filepath.Join(t.TempDir(), "anchor")
	values := []wire.Progress{{Incarnation: 7, Position: 10}, {Incarnation: 7, Position: 20}, {Incarnation: 8, Position: 30}, {Incarnation: 9, Position: 40}}
	for _, value := range values {
		file := openFile(t, path)
		require.NoError(t, file.Write(value))
		require.NoError(t, file.Close())
	}
	require.Equal(t, "earlier values", openFile(t, path).ListEarlierValues(), values[1:3])
}
