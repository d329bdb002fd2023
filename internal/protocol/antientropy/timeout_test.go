package antientropy

import (
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/storage/locator"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// manualEnvironment keeps what a host sends and offloads.
type manualEnvironment struct {
	tb         testing.TB
	sent       []wire.Message
	runOffload func()
}

func (e *manualEnvironment) Send(_ host.Peer, encoded wire.Encoded) {
	message, err := wire.Decode(new(codec.Coder), encoded)
	require.NoError(e.tb, err)
	e.sent = append(e.sent, message)
}

func (e *manualEnvironment) Offload(_ host.WorkKind, work, done func()) {
	e.runOffload = func() {
		work()
		done()
	}
}

func TestServerSendsAPartOfAQueryThatTakesLong(t *testing.T) {
	const roundCount = 2 * scanStepCount
	g, manual := newGroup(t, 0), &manualEnvironment{tb: t}
	g.putRounds(1, storage.Key{}, 2, roundCount)
	h, server := g.hosts[1], g.servers[1]
	g.environments[1].Environment = manual
	serveAfter := func(delay time.Duration, query wire.Message) wire.Message {
		server.Handle(host.Peer{}, 0, query)
		g.clock.SetTime(h.Now().Add(delay))
		server.Tick()
		manual.runOffload()
		return manual.sent[len(manual.sent)-1]
	}
	end := wire.Cursor{Boot: 1, Position: h.GetDurableEnd()}
	split := &wire.Split{End: end, Spans: []storage.Span{locator.SpanSpaces(0, 0), locator.SpanSpaces(1, 1)}, PartCount: 2}
	scan := &wire.Scan{To: end, Limit: maxSummaryCount}

	require.Equal(t, "spans of a slow split", len(serveAfter(maxQueryDuration, split).(*wire.SplitReply).Parts), 1)
	require.Equal(t, "spans of a fast split", len(serveAfter(maxQueryDuration-1, split).(*wire.SplitReply).Parts), 2)
	require.Equal(t, "summaries of a slow scan", len(serveAfter(maxQueryDuration, scan).(*wire.ScanReply).Summaries), scanStepCount)
	require.Equal(t, "summaries of a fast scan", len(serveAfter(maxQueryDuration-1, scan).(*wire.ScanReply).Summaries), 2*roundCount)
}

// A peer answers each duplicate, so on a slow link frequent resends would delay the replies further.
func TestResendsBackOff(t *testing.T) {
	g, manual := newGroup(t, 0), &manualEnvironment{tb: t}
	h := g.hosts[0]
	g.environments[0].Environment = manual
	startTime := h.Now()
	g.copier.StartCopy(1, wire.Cursor{Boot: 1, Position: 1}, startTime)
	var sendOffsets []time.Duration
	for ; g.copier.IsCopying(1); g.clock.SetTime(h.Now().Add(minResendInterval)) {
		g.copier.Tick()
		if g.copier.Flush(); len(manual.sent) > len(sendOffsets) {
			sendOffsets = append(sendOffsets, h.Now().Sub(startTime))
		}
	}
	require.Equal(t, "send offsets", sendOffsets, []time.Duration{0, minResendInterval, 3 * minResendInterval, 7 * minResendInterval})
}
