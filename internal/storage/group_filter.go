package storage

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
)

const (
	groupFilterNameFormat = "%016x.filter"
	sectionFilterCount    = (sectionEntryCount + filterEntryCount - 1) / filterEntryCount
	filterSectionSize     = sectionFilterCount * filterBlockSize
	// A read in a run costs about as much as adding entriesPerReadCost entries to a groupFilter.
	entriesPerReadCost = 32
)

// groupFilter is a Bloom filter of all keys of a runGroup, so that one read excludes all its runs.
// Only lookups that the bounds of a space do not exclude need one, as those of random rounds.
// Its file is a cache that the manifest does not list. See journal/partitioned-index.md.
type groupFilter struct {
	id          uint64 // Of the group. It is the salt, and names the file.
	file        File
	sectionKeys []Key
}

func (f *groupFilter) getName() string { return fmt.Sprintf(groupFilterNameFormat, f.id) }

// getFooterSalt differs from the salt of the filter blocks, so that none of those is the footer of a truncated file.
func (f *groupFilter) getFooterSalt() uint64 { return ^f.id }

func (f *groupFilter) readBlock(mode readMode, block []byte, salt uint64, offset int) ([]byte, error) {
	data, err := mode.read(f.file, block, int64(offset))
	payload, valid := verifyBlock(data, salt, uint64(offset))
	if err == nil && (!valid || len(data) < len(block)) {
		err = fmt.Errorf("checksum mismatch at offset %d of %s", offset, f.getName())
	}
	return payload, err
}

func (f *groupFilter) mayContain(key Key, mode readMode, buffer *blockBuffer) (bool, error) {
	section := findFloor(len(f.sectionKeys), key, func(i int) Key { return f.sectionKeys[i] })
	if section < 0 {
		return false, nil
	}
	hash := hashKey(key, f.id)
	data, err := f.readBlock(mode, buffer.groupFilter[:], f.id, section*filterSectionSize+selectFilter(hash, sectionFilterCount)*filterBlockSize)
	return err == nil && (*filter)(data).mayContain(hash), err
}

// mayContain consults the group's filter, if it has one. Its only error is ErrNotCached: after any
// other, the group continues without the filter.
func (g *runGroup) mayContain(key Key, mode readMode, buffer *blockBuffer) (bool, error) {
	current := g.filter.Load()
	if current == nil {
		return true, nil
	}
	mayContain, err := current.mayContain(key, mode, buffer)
	if err != nil && !errors.Is(err, ErrNotCached) {
		g.filter.CompareAndSwap(current, nil)
		return true, nil
	}
	return mayContain, err
}

// recordMiss counts a search of the runs of row that found nothing.
func (g *runGroup) recordMiss(row *spaceRow) {
	if len(g.runs) > 1 && g.filter.Load() == nil {
		g.missedReadCount.Add(int64(bits.OnesCount32(row.runMask)))
	}
}

// needsFilter reports whether the group's misses have cost as much as writing its filter would.
func (g *runGroup) needsFilter() bool {
	entryCount := 0
	for _, member := range g.runs {
		entryCount += member.entryCount
	}
	return g.filter.Load() == nil && g.missedReadCount.Load()*entriesPerReadCost >= int64(entryCount)
}

// openGroupFilter returns the filter of the group with id from its file.
func (d *storeDirectory) openGroupFilter(id uint64) (*groupFilter, error) {
	opened := &groupFilter{id: id}
	file, size, err := d.openFile(opened.getName())
	if err != nil {
		return nil, err
	}
	opened.file, opened.sectionKeys = d.addToPool(opened.getName(), file), make([]Key, max(size/(filterSectionSize+keySize), 1))
	footer := make([]byte, len(opened.sectionKeys)*keySize+checksumSize)
	if footer, err = opened.readBlock(readBlocking, footer, opened.getFooterSalt(), len(opened.sectionKeys)*filterSectionSize); err != nil {
		opened.file.Close()
		return nil, err
	}
	for i := range opened.sectionKeys {
		opened.sectionKeys[i] = decodeKey(footer[i*keySize:])
	}
	return opened, nil
}

// groupFilterWriter streams ascending keys to the empty file of a groupFilter.
type groupFilterWriter struct {
	*groupFilter
	directory *storeDirectory
	keyCount  int
	section   [sectionFilterCount]filter
	buffer    []byte
	offset    uint64
}

func (w *groupFilterWriter) addKey(key Key) error {
	if w.keyCount%sectionEntryCount == 0 {
		w.sectionKeys = append(w.sectionKeys, key)
	}
	hash := hashKey(key, w.id)
	w.section[selectFilter(hash, sectionFilterCount)].addHash(hash)
	if w.keyCount++; w.keyCount%sectionEntryCount == 0 {
		return w.finishSection()
	}
	return nil
}

func (w *groupFilterWriter) finishSection() error {
	for i := range w.section {
		w.buffer = sealBlock(append(w.buffer, w.section[i][:]...), len(w.buffer), w.id, w.offset)
	}
	clear(w.section[:])
	// A log commit can queue behind unsynced bytes, so they are kept as few as those of a run.
	if len(w.buffer) < sectionEntryCount*entrySize {
		return nil
	}
	return w.writeBuffer()
}

func (w *groupFilterWriter) writeBuffer() error {
	if err := w.directory.writeAt(w.file, w.buffer, int64(w.offset)); err != nil {
		return err
	}
	w.buffer, w.offset = w.buffer[:0], w.offset+uint64(len(w.buffer))
	return w.file.Sync()
}

func (w *groupFilterWriter) finishFile() error {
	if w.keyCount%sectionEntryCount != 0 {
		if err := w.finishSection(); err != nil {
			return err
		}
	}
	start := len(w.buffer)
	for _, key := range w.sectionKeys {
		w.buffer = appendKey(w.buffer, key)
	}
	w.buffer = sealBlock(w.buffer, start, w.getFooterSalt(), w.offset)
	return w.writeBuffer()
}

// writeGroupFilter creates the filter of group. step follows each key, and its error ends the work.
func (d *storeDirectory) writeGroupFilter(group *runGroup, step func() error) (created *groupFilter, err error) {
	created = &groupFilter{id: computeGroupID(group.runs)}
	if created.file, err = d.createFile(created.getName()); err != nil {
		return nil, err
	}
	writer := groupFilterWriter{groupFilter: created, directory: d}
	err = mergeRuns(group.runs, func(next *runEntry) error {
		if err := step(); err != nil {
			return err
		}
		return writer.addKey(next.getKey())
	})
	if err == nil {
		err = writer.finishFile()
	}
	if err != nil {
		return nil, errors.Join(err, d.discardFile(created.file, created.getName()))
	}
	created.file = d.addToPool(created.getName(), created.file)
	return created, nil
}

// groupFilterSet owns the files of the filters. Only the compactor uses it, and then Close.
// Lookups work without filters, so it ignores a file that it cannot read, write or remove.
type groupFilterSet struct {
	opened   []*groupFilter
	isLoaded bool
}

// loadFiles gives the groups of index the filters of an earlier Open, and removes the other filter files.
func (set *groupFilterSet) loadFiles(directory *storeDirectory, index runIndex) {
	set.isLoaded = true
	groups := map[uint64]*runGroup{}
	for _, group := range index.groups {
		groups[computeGroupID(group.runs)] = group
	}
	names, _ := directory.fs.ListDirectory(directory.path)
	for _, name := range names {
		id, isFilter := parseSaltedName(name, groupFilterNameFormat)
		if !isFilter {
			continue
		}
		if group := groups[id]; group != nil {
			if loaded, err := directory.openGroupFilter(id); err == nil {
				set.addFilter(group, loaded)
				continue
			}
		}
		_ = directory.removeFiles([]string{name})
	}
}

func (set *groupFilterSet) addFilter(group *runGroup, added *groupFilter) {
	set.opened = append(set.opened, added)
	group.filter.Store(added)
}

// discardUnused removes the filters that are damaged, or whose groups have left index.
func (set *groupFilterSet) discardUnused(directory *storeDirectory, index runIndex) {
	set.opened = slices.DeleteFunc(set.opened, func(candidate *groupFilter) bool {
		isUsed := slices.ContainsFunc(index.groups, func(group *runGroup) bool { return group.filter.Load() == candidate })
		if !isUsed {
			_ = directory.discardFile(candidate.file, candidate.getName())
		}
		return !isUsed
	})
}

func (set *groupFilterSet) closeFiles() {
	for _, opened := range set.opened {
		opened.file.Close()
	}
}

// updateGroupFilters writes at most one filter, so that merges and pruning run before the next.
func (s *Store) updateGroupFilters() error {
	index := s.manifest.Load().index
	if !s.groupFilters.isLoaded {
		s.groupFilters.loadFiles(s.directory, index)
	}
	s.groupFilters.discardUnused(s.directory, index)
	due := slices.IndexFunc(index.groups, (*runGroup).needsFilter)
	if due < 0 {
		return nil
	}
	group := index.groups[due]
	created, err := s.directory.writeGroupFilter(group, s.startJob())
	group.missedReadCount.Store(0) // After a failure, the next attempt waits until it is due again.
	if errors.Is(err, ErrCorrupt) || errors.Is(err, errClosed) {
		return err
	}
	if err == nil {
		s.groupFilters.addFilter(group, created)
		s.compactorSignal.notify()
	}
	return nil
}
