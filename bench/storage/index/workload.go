package main

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/wilhaven/qcmesh/bench/storage/usage"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	valueSize       = 700
	spaceCount      = 2000
	recentKeyCount  = 1 << 19 // Re-reads reach this far back: 1.7 s at the peak rate.
	peakRate        = 300_000
	sampleInterval  = 512
	reorderDistance = 8
)

// peerLags are the delays after which each peer's summary of a record is checked.
var peerLags = [...]time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 600 * time.Millisecond, time.Second}

type workload struct {
	config
	store      store
	random     *rand.Rand
	durable    chan storage.Position
	spaces     [1 << 16]uint16 // A Zipf sample.
	nextRounds [spaceCount]uint64
	value      [valueSize]byte
	recentKeys []storage.Key
	sampleKeys []storage.Key
	lagCounts  []int

	count                           int
	end, committed, synced, scanned storage.Position
}

func newWorkload(c config) *workload {
	w := &workload{config: c, random: rand.New(rand.NewPCG(1, 2)), durable: make(chan storage.Position, 64)}
	rate := peakRate
	if c.rate > 0 {
		rate = min(c.rate, peakRate)
	}
	w.recentKeys = make([]storage.Key, 1+recentKeyCount*rate/peakRate)
	for _, lag := range peerLags {
		w.lagCounts = append(w.lagCounts, int(lag.Seconds()*float64(rate)))
	}
	zipf := rand.NewZipf(w.random, 1.1, 1, spaceCount-1)
	for i := range w.spaces {
		w.spaces[i] = uint16(zipf.Uint64())
	}
	return w
}

func computeFingerprint(key storage.Key) uint64 { return key.Round*spaceCount + uint64(key.Space) }

func (w *workload) generateKey() storage.Key {
	space := w.spaces[w.random.IntN(len(w.spaces))]
	if w.randomRounds {
		return storage.Key{Space: uint32(space), Round: w.random.Uint64()}
	}
	w.nextRounds[space]++
	return storage.Key{Space: uint32(space), Round: w.nextRounds[space] ^ (reorderDistance - 1)}
}

func (w *workload) putValue(key storage.Key) {
	binary.LittleEndian.PutUint64(w.value[:], computeFingerprint(key))
	w.end = w.store.Put(key, computeFingerprint(key), w.value[:])
}

func (w *workload) checkValue(key storage.Key, isPresent bool) error {
	value, err := w.store.Get(key)
	if err == nil && (isPresent != (value != nil) || isPresent && binary.LittleEndian.Uint64(value) != computeFingerprint(key)) {
		return fmt.Errorf("wrong value for key %v", key)
	}
	return err
}

func (w *workload) getRecentKey(lagCount int) storage.Key {
	return w.recentKeys[max(0, w.count-1-lagCount)%len(w.recentKeys)]
}

func (w *workload) addRecord() error {
	key := w.generateKey()
	if err := w.checkValue(key, false); err != nil {
		return err
	}
	w.putValue(key)
	if w.count%sampleInterval == 0 {
		w.sampleKeys = append(w.sampleKeys, key)
	}
	w.recentKeys[w.count%len(w.recentKeys)] = key
	w.count++
	if w.writeOnly || w.count%10 != 0 {
		return nil
	}
	key = w.getRecentKey(w.random.IntN(min(w.count, len(w.recentKeys))))
	err := w.checkValue(key, true)
	if w.count%50 == 0 {
		w.putValue(key)
	}
	return err
}

// servePeers does the anti-entropy reads for the last batch. Only the product implements scans.
func (w *workload) servePeers() error {
	for _, lagCount := range w.lagCounts {
		for i := w.batchSize - 1; i >= 0; i-- {
			key := w.getRecentKey(lagCount + i)
			if fingerprint, found, err := w.store.GetFingerprint(key); !found || fingerprint != computeFingerprint(key) {
				return errors.Join(fmt.Errorf("wrong fingerprint for key %v", key), err)
			}
		}
		product, canScan := w.store.(*storage.Store)
		for from := w.scanned; canScan && from < w.synced; {
			var err error
			_, from, err = product.ScanSummaries(nil, from, w.synced, 1024)
			if err != nil {
				return err
			}
		}
	}
	w.scanned = w.synced
	return nil
}

// commitBatch lets the next batch be prepared while this one is written.
func (w *workload) commitBatch() {
	for w.synced < w.committed {
		w.synced = <-w.durable
	}
	w.committed = w.end
	w.store.Commit()
}

func (w *workload) runInterval() error {
	first, start, startCPU := w.count, time.Now(), usage.GetCPUTime()
	var batchTimes []time.Duration
	for w.count < min(first+w.reportInterval, w.recordCount) {
		batchStart := time.Now()
		for range w.batchSize {
			if err := w.addRecord(); err != nil {
				return err
			}
		}
		if !w.writeOnly {
			if err := w.servePeers(); err != nil {
				return err
			}
		}
		batchTimes = append(batchTimes, time.Since(batchStart))
		w.commitBatch()
		if w.rate > 0 {
			time.Sleep(time.Until(start.Add(time.Duration(w.count-first) * time.Second / time.Duration(w.rate))))
		}
	}
	count := w.count - first
	fmt.Printf("%s: %d keys, %.0f/s, CPU %v/record, peak RSS %.1f MiB, loop time per batch %s\n",
		w.design, w.count, float64(count)/time.Since(start).Seconds(), (usage.GetCPUTime()-startCPU)/time.Duration(count),
		usage.GetPeakMebibytes(), usage.FormatQuantiles(batchTimes))
	return nil
}

func (w *workload) readOldKeys() error {
	var times []time.Duration
	for range 5000 {
		start := time.Now()
		if err := w.checkValue(w.sampleKeys[w.random.IntN(len(w.sampleKeys))], true); err != nil {
			return err
		}
		times = append(times, time.Since(start))
	}
	fmt.Printf("  Get of any earlier key: %s\n", usage.FormatQuantiles(times))
	return nil
}

func (w *workload) runPhases() (err error) {
	w.store, err = openStore(w.config, func(end storage.Position) { w.durable <- end })
	if err != nil {
		return err
	}
	for err == nil && w.count < w.recordCount {
		err = w.runInterval()
		if err == nil && w.design != "none" {
			err = w.readOldKeys()
		}
	}
	err = errors.Join(err, w.store.Close())
	if err != nil || w.design != "runs" {
		return err
	}
	start := time.Now()
	reopened, err := storage.Open(w.directory, storage.Options{JournalDirectory: getJournalDirectory(w.directory)})
	if err != nil {
		return err
	}
	fmt.Printf("  Open: %v, %d bytes on disk per key\n", time.Since(start), reopened.GetStats().DiskBytes/uint64(w.count))
	return reopened.Close()
}
