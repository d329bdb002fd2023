package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/record"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	// batchSize is the approximate number of records that one goroutine builds at a time.
	batchSize        = 4096
	maxUnsyncedBytes = 64 << 20
	// recordHeaderSize and the offsets in findRetainedRecord follow the layout in package storage.
	recordHeaderSize = 32
)

type storedRecord struct {
	key         storage.Key
	fingerprint uint64
	value       []byte
}

func (h *history) buildRecord(d decision, acceptedAt time.Time, fingerprintKey *record.FingerprintKey) storedRecord {
	signed := h.buildCertificate(d, h.signatureCount)
	set := record.StatementSet{Digest: signed.HeadDigest, Members: 1<<h.signatureCount - 1}
	set.Signatures = make([]byte, 0, 64*h.signatureCount)
	for index := range signed.Signatures {
		set.Signatures = append(set.Signatures, signed.Signatures[index].Signature[:]...)
	}
	mark := record.Mark{Digest: set.Digest, Members: set.Members, UnixMilli: uint64(acceptedAt.UnixMilli()), Client: "bank-7/payments"}
	stored := record.Record{Sets: []record.StatementSet{set}, Marks: []record.Mark{mark}}
	value := new(codec.Coder).Append(make([]byte, 0, len(set.Signatures)+128), &stored)
	return storedRecord{storage.Key{Space: d.getEpochID(), Round: uint64(d.round)}, stored.ComputeFingerprint(fingerprintKey), value}
}

// buildBatches sends the future result of each batch, in log order. A batch has an equal share of
// each epoch of its day. The times of a day's decisions lie in its first hour.
func (h *history) buildBatches(ctx context.Context, fingerprintKey *record.FingerprintKey, batches chan<- chan []storedRecord) {
	defer close(batches)
	now := time.Now()
	for day := range h.dayCount {
		batchCount := h.countDecisions(day)/batchSize + 1
		for index := 0; index < batchCount && ctx.Err() == nil; index++ {
			acceptedAt := now.Add(time.Duration(day-h.dayCount)*dayDuration + time.Hour/time.Duration(batchCount)*time.Duration(index))
			result := make(chan []storedRecord, 1)
			batches <- result
			go func() {
				var batch []storedRecord
				for committee := range committeeCount {
					roundCount := h.countRounds(committee, day)
					for round := roundCount * index / batchCount; round < roundCount*(index+1)/batchCount; round++ {
						batch = append(batch, h.buildRecord(decision{committee, day, round}, acceptedAt, fingerprintKey))
					}
				}
				result <- batch
			}()
		}
	}
}

// openStore opens the store of a stopped node with that node's journal, which it creates if necessary.
func openStore(node *config.Node, options storage.Options) (*storage.Store, error) {
	owner := host.NewIdentity(node.Genesis, node.ID)
	options.JournalDirectory, options.Owner, options.GetTimes = node.GetAnchorDirectory(), codec.Append(nil, &owner), host.GetRecordTimes
	store, err := storage.Open(node.DataDirectory, options)
	if err != nil {
		return nil, err
	}
	if err := store.ReleaseJournal(); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// fillStore writes the history to the store of a node that has never run.
func (h *history) fillStore(ctx context.Context, node *config.Node) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var durableEnd atomic.Uint64
	store, err := openStore(node, storage.Options{
		OnDurable: func(end storage.Position) { durableEnd.Store(uint64(end)) },
		OnFailure: cancel,
	})
	if err != nil {
		return err
	}
	if end := store.GetEnd(); end != 0 {
		return errors.Join(fmt.Errorf("the log in %s has %d bytes, expected 0", node.DataDirectory, end), store.Close())
	}
	batches := make(chan chan []storedRecord, runtime.GOMAXPROCS(0))
	go h.buildBatches(ctx, &node.FingerprintKey, batches)
	for batch := range batches {
		for _, stored := range <-batch {
			store.Put(stored.key, stored.fingerprint, stored.value)
		}
		store.Commit()
		for uint64(store.GetEnd()) > durableEnd.Load()+maxUnsyncedBytes && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	return errors.Join(store.Close(), ctx.Err())
}

// fillStores fills the store of the first node, and clones it for the others.
func (h *history) fillStores(ctx context.Context, nodes []*config.Node) error {
	err := h.fillStore(ctx, nodes[0])
	for _, node := range nodes[1:] {
		if err == nil {
			err = cloneStore(nodes[0].DataDirectory, node.DataDirectory)
		}
		var clone *storage.Store
		if err == nil {
			clone, err = openStore(node, storage.Options{})
		}
		if err == nil {
			err = clone.Close()
		}
	}
	return err
}

// auditStore compares sampleCount random retained decisions with the store of a stopped node.
// Verdicts cannot show what one owner lacks, because the other owners outvote it.
func (h *history) auditStore(node *config.Node, sampleCount int, extra ...decision) error {
	store, err := openStore(node, storage.Options{})
	if err != nil {
		return err
	}
	for range sampleCount {
		extra = append(extra, h.drawOldDecision())
	}
	for _, d := range extra {
		expected := h.buildRecord(d, time.Now(), &node.FingerprintKey)
		var stored record.Stored
		value, err := store.Get(expected.key)
		if err = errors.Join(err, codec.Decode(value, &stored)); err != nil || stored.ComputeFingerprint(&node.FingerprintKey) != expected.fingerprint {
			return errors.Join(fmt.Errorf("%s has record %x for %s, expected %x", node.ID, value, d.getKey(), expected.value), err, store.Close())
		}
	}
	return store.Close()
}

// cloneStore replaces the store in target by that in source. The store modifies only its
// last segment in place, so the other segments and the runs are hard links.
func cloneStore(source, target string) error {
	entries, err := os.ReadDir(source)
	if err = errors.Join(err, os.RemoveAll(target), os.Mkdir(target, 0o700)); err != nil {
		return err
	}
	segments := listSegments(source)
	for _, entry := range entries {
		path, clone := filepath.Join(source, entry.Name()), copyFile
		if filepath.Ext(path) == ".run" || filepath.Ext(path) == ".log" && path != segments[len(segments)-1] {
			clone = os.Link
		}
		if err := clone(path, filepath.Join(target, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}

// listSegments returns the paths of a store's segments in log order.
func listSegments(directory string) []string {
	paths, _ := filepath.Glob(filepath.Join(directory, "*.log"))
	return paths
}

func copyFile(source, target string) error {
	data, err := os.ReadFile(source)
	if err != nil {
		return err
	}
	return writeFile(target, data, 1)
}

// writeFile creates path with repeatCount copies of data, and syncs it.
func writeFile(path string, data []byte, repeatCount int) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	for ; repeatCount > 0 && err == nil; repeatCount-- {
		_, err = file.Write(data)
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// findRetainedRecord returns the offset and the decision of the first record of a retained day in a segment's first batch.
func (h *history) findRetainedRecord(segment []byte) (offset int, d decision, isFound bool) {
	const tagMask, recordTag = 0xFC, 0xD0
	for offset+recordHeaderSize < len(segment) && segment[offset]&tagMask == recordTag {
		header := segment[offset:]
		epochID := int(binary.LittleEndian.Uint32(header[4:]))
		if d = (decision{epochID % committeeCount, epochID / committeeCount, int(binary.LittleEndian.Uint64(header[8:]))}); d.day >= firstRetainedDay && d.day < h.dayCount {
			return offset, d, true
		}
		offset += recordHeaderSize + int(binary.LittleEndian.Uint32(header)>>8)
	}
	return 0, decision{}, false
}

// damageSegment changes the value of a retained decision in a middle segment of a closed store, and returns the decision.
// A request for the key of a registry record would be held until its deadline.
func (h *history) damageSegment(directory string) (decision, error) {
	segments := listSegments(directory)
	for index := len(segments) * 2 / 3; index > 0; index-- {
		data, err := os.ReadFile(segments[index])
		if err != nil {
			return decision{}, err
		}
		if offset, d, isFound := h.findRetainedRecord(data); isFound {
			data[offset+recordHeaderSize] ^= 1
			// A write in place would also damage the stores that have a link to the file.
			return d, errors.Join(os.Remove(segments[index]), writeFile(segments[index], data, 1))
		}
	}
	return decision{}, fmt.Errorf("no middle segment in %s starts with a decision of days %d to %d", directory, firstRetainedDay, h.dayCount-1)
}
