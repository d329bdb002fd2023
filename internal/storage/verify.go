package storage

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
)

// verifyFiles checks every checksum of a store with at most maxVerifiedSize bytes of log. Otherwise a
// later read would find the damage, possibly when other disks of the group are stale too. A larger
// store is left to the scrubber, so that a start does not take longer as history grows.
func (r *recovery) verifyFiles() error {
	if r.manifest.getLogSize() > r.limits.maxVerifiedSize {
		return nil
	}
	for _, listed := range r.manifest.segments {
		if err := verifySegment(listed, new(pacing.Pacer)); err != nil {
			return err
		}
	}
	for _, listed := range r.manifest.runs {
		if err := verifyRun(listed.runInfo, listed.file, new(pacing.Pacer)); err != nil {
			return err
		}
	}
	return nil
}

// scrubber verifies one file per scrubInterval, so that damage is repaired while the group's other
// disks are still whole. A pass covers the files that exist at its start, however the store grows.
// Their order is random, in case the node often restarts.
type scrubber struct {
	store          *Store
	remainingNames []string
}

func (c *scrubber) scrubNextFile() error {
	s := c.store
	current := s.manifest.Load()
	isListed := current.getNames()
	isListed[journalNameFormat] = true // The journal's real name changes.
	c.remainingNames = slices.DeleteFunc(c.remainingNames, func(name string) bool { return !isListed[name] })
	if len(c.remainingNames) == 0 {
		c.remainingNames = slices.Collect(maps.Keys(isListed))
	}
	index := rand.IntN(len(c.remainingNames))
	name := c.remainingNames[index]
	c.remainingNames = slices.Delete(c.remainingNames, index, index+1)
	if name == journalNameFormat {
		return c.scrubJournal()
	}
	switch err := c.scrubFile(current, name); {
	case err == nil || !s.manifest.Load().getNames()[name]: // Compaction has removed the file.
		return nil
	case errors.Is(err, fs.ErrNotExist):
		return errors.Join(ErrFileChanged, err)
	default:
		return err
	}
}

// scrubFile verifies the device's copy of a file of current, which the page cache could hide.
func (c *scrubber) scrubFile(current *manifest, name string) error {
	s := c.store
	uncached, err := s.directory.openUncached(name)
	if err != nil {
		return err
	}
	defer uncached.Close()
	file := &throttledFile{File: uncached, store: s, name: name, start: time.Now()}
	for _, listed := range current.segments {
		if listed.getName() == name {
			listed.file = file
			return verifySegment(listed, s.options.Pacing.StartJob())
		}
	}
	for _, listed := range current.runs {
		if listed.getName() == name {
			return verifyRun(listed.runInfo, file, s.options.Pacing.StartJob())
		}
	}
	return nil
}

// throttledFile limits sequential reads to scrubBytesPerSecond, so that commits do not queue behind a burst of them.
type throttledFile struct {
	File
	store    *Store
	name     string
	start    time.Time
	readSize int
}

func (f *throttledFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := f.store.workers.sleepUntil(f.start.Add(time.Duration(float64(f.readSize) / scrubBytesPerSecond * float64(time.Second)))); err != nil {
		return 0, err
	}
	// A descriptor keeps the space of a file that pruning has deleted.
	if err := f.store.directory.checkFile(f.File, f.name, 0); err != nil {
		return 0, err
	}
	f.readSize += len(buffer)
	return f.File.ReadAt(buffer, offset)
}

// scrubJournal checks that the journal has all durable records that the active segment lacks.
func (c *scrubber) scrubJournal() error {
	s := c.store
	journal, current := s.writer.journal.journalFile, s.manifest.Load()
	s.mutex.Lock()
	version := s.durableVersion
	s.mutex.Unlock()
	content, err := journal.readFromDevice()
	// After a checkpoint the writer may reuse the frames.
	if err != nil || version.end <= current.logVersion.end || s.manifest.Load() != current {
		return err
	}
	return journal.checkFrames(content, current, version)
}

func verifySegment(listed segment, job *pacing.Pacer) error {
	return newSegmentReader(listed, listed.base).visitRecords(func(record) error {
		job.RecordStep()
		return nil
	})
}

// verifyRun reads all of the run's file, and uses nothing that the run has in memory.
func verifyRun(info runInfo, file File, job *pacing.Pacer) error {
	reopened := &run{runInfo: info, file: file}
	err := reopened.loadFooter()
	for index := 0; err == nil && index < len(reopened.sections); index++ {
		job.PauseIfDue()
		err = reopened.verifySection(reopened.getLayout(index))
	}
	return err
}

func (r *run) verifySection(layout sectionLayout) error {
	data := make([]byte, layout.end-layout.start)
	err := r.readBytes(readBlocking, data, layout.start)
	for offset := layout.start; err == nil && offset < layout.end; {
		size := filterBlockSize
		if offset < layout.fenceOffset {
			size = min(layout.leafSize, layout.fenceOffset-offset)
		} else if offset == layout.fenceOffset {
			size = layout.filterOffset - offset
		}
		_, err = r.getPayload(data[offset-layout.start:][:size], offset)
		offset += size
	}
	return err
}
