package storage

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// scrubCursorName is a block with the salt that was scrubbed last. The manifest does not list it.
const scrubCursorName = "SCRUB"

// maxScrubSizePerInterval gives more time to a legacy run, whose size has no limit.
const maxScrubSizePerInterval = 128 << 20

// scrubber verifies the device's copy of each file, which the page cache could hide, so that damage is
// repaired while the group's other disks are still whole. It takes the files in the order of their
// salts, so that one number records its progress, however files are added and removed.
type scrubber struct {
	store  *Store
	cursor uint64
}

func (s *Store) runScrubber() {
	c := scrubber{store: s}
	c.loadCursor()
	due := make(signal, 1)
	due.notify()
	s.runWorker(due, func() error {
		defer due.notify()
		return c.scrubNextFile()
	})
}

// loadCursor starts at a random file if the cursor is missing or damaged.
func (c *scrubber) loadCursor() {
	current, directory := c.store.manifest.Load(), c.store.directory
	c.cursor = current.getSalt(rand.IntN(current.countFiles()))
	file, err := directory.fs.Open(directory.getPath(scrubCursorName))
	if err != nil {
		return
	}
	defer file.Close()
	block, _ := readAvailable(file, make([]byte, 8+checksumSize), 0)
	if payload, valid := verifyBlock(block, uint64(directory.id), 0); valid && len(payload) == 8 {
		c.cursor = littleEndian.Uint64(payload)
	}
}

func (c *scrubber) saveCursor() error {
	directory := c.store.directory
	return directory.overwriteFile(scrubCursorName, sealBlock(littleEndian.AppendUint64(nil, c.cursor), 0, uint64(directory.id), 0))
}

// scrubNextFile verifies the file with the next salt, or the few that share it. It takes one interval per file.
func (c *scrubber) scrubNextFile() error {
	s := c.store
	targets, salt, interval := c.selectTargets()
	for _, target := range targets {
		err := s.scrubFile(target, interval)
		if isMissing(err) {
			err = errors.Join(ErrFileChanged, err)
		}
		// Compaction may have removed the file.
		if errors.Is(err, errClosed) || err != nil && s.manifest.Load().getNames()[target.name] {
			return err
		}
	}
	c.cursor = salt
	c.saveCursor() //nolint:errcheck // A full disk must not stop the scrub.
	return nil
}

// scrubTarget is a file to verify. It does not refer to the manifest, whose memory a slow scrub would otherwise keep.
type scrubTarget struct {
	name   string
	size   int64
	verify func(*throttledFile) error
}

// selectTargets returns the files whose salt follows the cursor, that salt, and the time for each file.
func (c *scrubber) selectTargets() (targets []scrubTarget, salt uint64, interval time.Duration) {
	s := c.store
	writtenEnd, current := s.getWrittenEnd(), s.manifest.Load()
	// The subtraction wraps, so the lowest salt follows the highest.
	distance := uint64(math.MaxUint64)
	for index := range current.countFiles() {
		distance = min(distance, current.getSalt(index)-c.cursor-1)
	}
	salt = c.cursor + distance + 1
	for index := range current.countFiles() {
		if current.getSalt(index) == salt {
			targets = append(targets, s.newScrubTarget(current, index, writtenEnd))
		}
	}
	return targets, salt, s.options.limits.getScrubInterval(current.countFiles())
}

func (s *Store) newScrubTarget(current *manifest, index int, writtenEnd Position) scrubTarget {
	listed := current.getFile(index)
	if index < len(current.segments) {
		source := current.segments[index]
		if index == len(current.segments)-1 {
			source.end = max(source.end, writtenEnd)
		}
		return scrubTarget{listed.name, int64(source.end - source.base), func(file *throttledFile) error {
			source.file = file
			return verifySegment(source)
		}}
	}
	if index -= len(current.segments); index < len(current.runs) {
		source := current.runs[index]
		return scrubTarget{listed.name, listed.size, func(file *throttledFile) error { return source.withFile(file).verifyBlocks() }}
	}
	// The writer would reuse the journal during a throttled read.
	return scrubTarget{listed.name, listed.size, func(file *throttledFile) error { return s.verifyJournal(file.File) }}
}

// getScrubInterval returns the time for the scrub of one of fileCount files.
func (l *limits) getScrubInterval(fileCount int) time.Duration {
	return min(l.scrubInterval, scrubPeriod/time.Duration(fileCount))
}

// scrubFile takes at least interval, unless it fails.
func (s *Store) scrubFile(target scrubTarget, interval time.Duration) error {
	start := time.Now()
	interval *= time.Duration(1 + target.size/maxScrubSizePerInterval)
	file, err := s.directory.openUncached(target.name)
	if err != nil {
		return err
	}
	err = target.verify(&throttledFile{File: file, store: s, name: target.name, size: target.size, start: start, duration: interval})
	file.Close()
	if err != nil {
		return err
	}
	return s.sleepUntil(start.Add(interval))
}

// throttledFile spreads the sequential reads of size bytes evenly over duration, so that they make no burst.
type throttledFile struct {
	File
	store    *Store
	name     string
	size     int64
	start    time.Time
	duration time.Duration
}

func (f *throttledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	share := min(1, float64(offset+int64(len(buffer)))/float64(max(f.size, 1)))
	if err := f.store.sleepUntil(f.start.Add(time.Duration(share * float64(f.duration)))); err != nil {
		return 0, err
	}
	// A descriptor keeps the space of a file that pruning has deleted.
	if err := f.store.directory.checkFile(f.File, f.name, 0); err != nil {
		return 0, err
	}
	return f.File.ReadAt(buffer, offset)
}

// sleepUntil returns errClosed if the store closes first.
func (s *Store) sleepUntil(deadline time.Time) error {
	select {
	case <-s.stop:
		return errClosed
	case <-time.After(time.Until(deadline)):
		return nil
	}
}

// verifyJournal checks that file has all durable records that the active segment lacks.
func (s *Store) verifyJournal(file File) error {
	current := s.manifest.Load()
	s.mutex.Lock()
	writtenEnd, durable := s.getWrittenEnd(), s.getDurable()
	s.mutex.Unlock()
	if durable == writtenEnd {
		return nil
	}
	frames, err := current.journal.readFrames(file)
	if err == nil {
		// The read may have seen a later frame without its predecessor.
		frames = slices.DeleteFunc(frames, func(f frame) bool { return f.start >= durable })
		var joined extent
		joined, err = joinFrames(frames, current.getActiveSegment().salt, alignToSector(writtenEnd))
		if err == nil && joined.getEnd() < durable {
			err = newCorruptionError("%s ends at position %d, expected %d", current.journal.getName(), joined.getEnd(), durable)
		}
	}
	if s.getWrittenEnd() != writtenEnd || s.manifest.Load() != current {
		return nil // The writer may have reused or grown the journal meanwhile, or started another segment.
	}
	return err
}
