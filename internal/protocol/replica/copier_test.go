package replica

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func TestCopyIsBehindOnlyWhileItOutlastsItsLimit(t *testing.T) {
	h := &host.Host{Now: time.Unix(1_800_000_000, 0)}
	h.Layout.Replicas = 5
	r := &Replica{copier: copier{host: h, cursors: new(cursorState)}}
	r.copier.startCopy(4, wire.Cursor{Boot: 1, Position: 1}, h.Now)
	require.Equal(t, "IsCopyBehind at the start", r.IsCopyBehind(), false)
	h.Now = h.Now.Add(maxCopyDuration)
	require.Equal(t, "IsCopyBehind after maxCopyDuration", r.IsCopyBehind(), true)
	r.copier.sources[4].isCopying = false
	require.Equal(t, "IsCopyBehind after the copy", r.IsCopyBehind(), false)
}
