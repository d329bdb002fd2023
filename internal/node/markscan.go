package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// markScan is what a search of the log needs; it runs off the event loop.
type markScan struct {
	node  topology.NodeID
	store host.Store
	end   wire.Cursor
	now   time.Time
	markSelector
}

func formatMarkPageToken(next wire.Cursor) string {
	return fmt.Sprintf("%d-%x", next.Position, uint64(next.Boot))
}

func parseMarkPageToken(token string) (wire.Cursor, error) {
	positionText, bootText, hasBoot := strings.Cut(token, "-")
	position, err := parsePageToken(positionText)
	if err != nil || !hasBoot {
		return wire.Cursor{}, err
	}
	boot, err := strconv.ParseUint(bootText, 16, 64)
	if err != nil || positionText == "" {
		return wire.Cursor{}, newArgumentError(fmt.Errorf("pageToken %.40q is not a nextPageToken", token))
	}
	return wire.Cursor{Boot: wire.BootID(boot), Position: storage.Position(position)}, nil
}

func (s *server) ScanMarks(ctx context.Context, request *qcmeshv1.ScanMarksRequest) (*qcmeshv1.ScanMarksResponse, error) {
	newSelector, err := parseMarkSelection(request)
	if err != nil {
		return nil, newArgumentError(err)
	}
	start, err := parseMarkPageToken(request.PageToken)
	if err != nil {
		return nil, err
	}
	scan, err := callLoop(ctx, s, func(v *protocol.Verifier, done func(*markScan, error)) {
		if !v.Replica.IsServing() || v.Registry.Size() < request.MinLogSize {
			done(nil, fmt.Errorf("%w: %s is not active, or lacks registry log entries", host.ErrUnavailable, v.ID))
			return
		}
		v.RunWhenDurable(func() { // Marks from before a seal may not be durable yet.
			end := wire.Cursor{Boot: v.Recovery.GetStatus().Boot, Position: v.GetDurableEnd()}
			done(&markScan{v.ID, v.Store, end, v.Replica.GetAgeReferenceTime(), newSelector(v.Registry)}, nil)
		})
	})
	if err != nil {
		return nil, err
	}
	page, job := &qcmeshv1.ScanMarksResponse{NodeId: scan.node.String(), UnixTimeMs: scan.now.UnixMilli()}, s.loop.GetPacing().StartJob()
	for deadline := time.Now().Add(markPageDuration); ; {
		step, err := scan.readPage(start, markStepLength)
		if err != nil {
			return nil, connect.NewError(connect.CodeUnavailable, err)
		}
		page.Marks, page.EpochMarks = append(page.Marks, step.Marks...), append(page.EpochMarks, step.EpochMarks...)
		page.EpochSummaries = append(page.EpochSummaries, step.EpochSummaries...)
		page.NextPageToken, page.ResumeToken = step.NextPageToken, step.ResumeToken
		job.PauseIfDue()
		next, err := parseMarkPageToken(step.NextPageToken)
		// A step that makes no progress has reached scan.end, which only the next page renews.
		if step.NextPageToken == "" || next == start || len(page.Marks)+len(page.EpochMarks) >= maxPageMarks || time.Now().After(deadline) || ctx.Err() != nil {
			return page, err
		}
		start = next
	}
}

// readPage returns the marks in up to limit records from start. A position is valid within one
// boot only, because the node may restart on another disk. A cursor from another boot therefore
// restarts the scan at position 0.
func (m *markScan) readPage(start wire.Cursor, limit int) (*qcmeshv1.ScanMarksResponse, error) {
	var from storage.Position
	if start.Boot == m.end.Boot {
		from = min(start.Position, m.end.Position)
	}
	summaries, next, err := host.ScanRecords(m.store, nil, from, m.end.Position, limit)
	if err != nil {
		return nil, err
	}
	var positions []storage.Position
	voidMarks := make(map[storage.Key][]record.Mark)
	for _, summary := range summaries {
		if !m.selectsEpoch(summary.Key.Space) {
			continue
		}
		positions = append(positions, summary.Position)
		if voidMarks[summary.Key] == nil {
			if voidMarks[summary.Key], err = m.readLaterVoidMarks(summary); err != nil {
				return nil, err
			}
		}
	}
	page := new(qcmeshv1.ScanMarksResponse)
	var decodeErr error
	err = m.store.ReadRecords(positions, func(key storage.Key, value []byte) {
		var stored record.Record
		decodeErr = errors.Join(decodeErr, codec.Decode(value, &stored))
		stored.Marks = slices.DeleteFunc(stored.Marks, func(mark record.Mark) bool {
			return slices.ContainsFunc(voidMarks[key], func(void record.Mark) bool { return void.Digest == mark.Digest })
		})
		m.addRecord(page, key, &stored)
	})
	page.ResumeToken = formatMarkPageToken(wire.Cursor{Boot: m.end.Boot, Position: next})
	// A prune may have moved records beyond m.end before the reads above reached them.
	if next < max(m.end.Position, m.store.GetRelocationEnd()) {
		page.NextPageToken = page.ResumeToken
	}
	return page, errors.Join(err, decodeErr)
}

// readLaterVoidMarks returns the void marks in the latest version of a record, unless that is the scanned one.
func (m *markScan) readLaterVoidMarks(scanned storage.Summary) ([]record.Mark, error) {
	fingerprint, isFound, err := m.store.GetFingerprint(scanned.Key)
	if err != nil || !isFound || fingerprint == scanned.Fingerprint {
		return nil, err
	}
	var latest record.Record
	value, err := m.store.GetCopy(scanned.Key)
	if err == nil && value != nil {
		err = codec.Decode(value, &latest)
	}
	return latest.VoidMarks, err
}
