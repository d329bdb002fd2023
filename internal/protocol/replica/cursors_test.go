package replica

import (
	"testing"

	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// After an upgrade every earlier boot counts as served up to the log's end, so only the next boot's start limits a cursor.
func TestCursorOfAnEarlierReleaseEndsAtTheNextBoot(t *testing.T) {
	const logEnd, secondStart = storage.Position(900), storage.Position(300)
	var s cursorState
	s.boots = bootHistory{newBootRecord(wire.Cursor{Boot: 1}, logEnd), newBootRecord(wire.Cursor{Boot: 3, Position: secondStart}, logEnd)}
	erased := wire.Cursor{Boot: 1, Position: secondStart + 1}
	require.Equal(t, "the start of a scan", s.resolveCursor(s.limitToServed(0, erased)), secondStart)
	require.Equal(t, "hasServed beyond the second boot's start", s.hasServed(0, erased), false)
	require.Equal(t, "hasServed up to it", s.hasServed(0, wire.Cursor{Boot: 1, Position: secondStart}), true)
}
