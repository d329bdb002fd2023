package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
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
// Its file is a cache that the manifest does not list. See journal/decisions/partitioned-index.md.
type groupFilter struct {
	id          uint64 // Of the group. It is the salt.
	name        string
	file        File
	sectionKeys []Key
	isDamaged   atomic.Bool
}

// getFilterPrefix starts the names of the store's filters.
func (d *storeDirectory) getFilterPrefix() string { return fmt.Sprintf("%08x-", d.id) }

func (d *storeDirectory) newGroupFilter(id uint64) *groupFilter {
	return &groupFilter{id: id, name: d.getFilterPrefix() + fmt.Sprintf(groupFilterNameFormat, id)}
}

// getFooterSalt differs from the salt of the filter blocks, so that none of those is the footer of a truncated file.
func (f *groupFilter) getFooterSalt() uint64 { return ^f.id }

func (f *groupFilter) readBlock(mode readMode, block []byte, salt uint64, offset int) ([]byte, error) {
	data, err := mode.read(f.file, block, int64(offset))
	payload, valid := verifyBlock(data, salt, uint64(offset))
	if err == nil && (!valid || len(data) < len(block)) {
		err = fmt.Errorf("checksum mismatch at offset %d of %s", offset, f.name)
	}
	return payload, err
}

// mayContain fails only with ErrNotCached. After any other error, the filter excludes nothing.
func (f *groupFilter) mayContain(key Key, mode readMode, buffer *blockBuffer) (bool, error) {
	if f.isDamaged.Load() {
		return true, nil
	}
	section, hash := findFloor(len(f.sectionKeys), key, func(i int) Key { return f.sectionKeys[i] }), hashKey(key, f.id)
	data, err := f.readBlock(mode, buffer[:filterBlockSize], f.id, section*filterSectionSize+selectFilter(hash, sectionFilterCount)*filterBlockSize)
	if err != nil && !errors.Is(err, ErrNotCached) {
		f.isDamaged.Store(true)
		return true, nil
	}
	return err == nil && (*filter)(data).mayContain(hash), err
}

// runGroup is the runs that start within one multiple of limits.groupSize. Pruning of other runs does not change it.
type runGroup []*run

// listGroups returns the groups that have several runs and get no more. Legacy runs are in none.
func (m *manifest) listGroups(thresholds *limits) (groups []runGroup) {
	old, _ := splitRuns(m.runs, thresholds)
	for len(old) > 0 && !m.isConverting() {
		count := slices.IndexFunc(old, func(later *run) bool { return later.start/thresholds.groupSize != old[0].start/thresholds.groupSize })
		if count < 0 {
			break
		}
		if count > 1 {
			groups = append(groups, old[:count])
		}
		old = old[count:]
	}
	return groups
}

// computeID identifies the content of the group's runs.
func (g runGroup) computeID() (id uint64) {
	for _, member := range g {
		for _, field := range [...]uint64{member.salt, uint64(member.entryCount), uint64(member.start), uint64(member.end)} {
			id = mixBits(id + field)
		}
	}
	return id
}

// needsFilter reports whether the group's misses have cost as much as writing its filter would.
func (g runGroup) needsFilter() bool {
	var entryCount, missCount int64
	for _, member := range g {
		entryCount, missCount = entryCount+int64(member.entryCount), missCount+member.missCount.Load()
	}
	return missCount*entriesPerReadCost >= entryCount
}

// setFilter takes nil after a failure, so that the next attempt waits until it is due again.
func (g runGroup) setFilter(shared *groupFilter) {
	for _, member := range g {
		member.groupFilter.Store(shared)
		member.missCount.Store(0)
	}
}

// openGroupFilter returns the filter of the group with id from its file.
func (d *storeDirectory) openGroupFilter(id uint64) (*groupFilter, error) {
	opened := d.newGroupFilter(id)
	file, size, err := d.openFile(opened.name, 0)
	if err != nil {
		return nil, err
	}
	opened.file, opened.sectionKeys = d.addToPool(opened.name, file), make([]Key, max(size/(filterSectionSize+keySize), 1))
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
	if len(w.buffer) < sectionLeafCount*maxLeafBlockSize/2 {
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
func (d *storeDirectory) writeGroupFilter(group runGroup, step func() error) (created *groupFilter, err error) {
	created = d.newGroupFilter(group.computeID())
	if created.file, err = d.createFile(created.name); err != nil {
		return nil, err
	}
	writer := groupFilterWriter{groupFilter: created, directory: d}
	// The file is valid for any manifest with these runs, so it also has the keys whose records are gone.
	err = mergeRuns(group, segmentList{{}}, func(next *runEntry) error {
		if err := step(); err != nil {
			return err
		}
		return writer.addKey(next.getKey())
	})
	if err == nil {
		err = writer.finishFile()
	}
	if err != nil {
		return nil, errors.Join(err, d.discardFile(created.file, created.name))
	}
	created.file = d.addToPool(created.name, created.file)
	return created, nil
}

// groupFilterSet owns the files of the filters. Only the compactor uses it, and then Close.
// Lookups work without filters, so it ignores a file that it cannot read, write or remove.
type groupFilterSet struct {
	opened   []*groupFilter
	isLoaded bool
}

// loadFiles gives groups the filters of an earlier Open, and removes the store's other filter files.
func (set *groupFilterSet) loadFiles(directory *storeDirectory, groups []runGroup) {
	set.isLoaded = true
	names, _ := directory.fs.ListDirectory(directory.path)
	for _, name := range names {
		suffix, isOwn := strings.CutPrefix(name, directory.getFilterPrefix())
		id, isFilter := parseSaltedName(suffix, groupFilterNameFormat)
		if !isOwn || !isFilter {
			continue
		}
		if index := slices.IndexFunc(groups, func(group runGroup) bool { return group.computeID() == id }); index >= 0 {
			if loaded, err := directory.openGroupFilter(id); err == nil {
				set.opened = append(set.opened, loaded)
				groups[index].setFilter(loaded)
				continue
			}
		}
		_ = directory.removeFiles([]string{name})
	}
}

// discardUnused removes the filters that are damaged, or that none of runs has. A filter stays valid for the
// remaining runs of its group.
func (set *groupFilterSet) discardUnused(directory *storeDirectory, runs []*run) {
	isUsed := map[*groupFilter]bool{}
	for _, listed := range runs {
		if shared := listed.groupFilter.Load(); shared != nil && shared.isDamaged.Load() {
			listed.groupFilter.Store(nil)
		}
		isUsed[listed.groupFilter.Load()] = true
	}
	set.opened = slices.DeleteFunc(set.opened, func(candidate *groupFilter) bool {
		if !isUsed[candidate] {
			_ = directory.discardFile(candidate.file, candidate.name)
		}
		return !isUsed[candidate]
	})
}

func (set *groupFilterSet) closeFiles() {
	for _, opened := range set.opened {
		opened.file.Close()
	}
}

// updateGroupFilters writes at most one filter, so that merges and pruning run before the next.
func (c *compactor) updateGroupFilters() error {
	s := c.store
	current := s.manifest.Load()
	groups := current.listGroups(s.options.limits)
	if !c.groupFilters.isLoaded {
		c.groupFilters.loadFiles(s.directory, groups)
	}
	c.groupFilters.discardUnused(s.directory, current.runs)
	due := slices.IndexFunc(groups, runGroup.needsFilter)
	if due < 0 || !s.directory.hasFreeSpace(2*int64(countEntries(groups[due]))) {
		return nil
	}
	// The new file may have the name of the group's previous filter.
	groups[due].setFilter(nil)
	c.groupFilters.discardUnused(s.directory, current.runs)
	created, err := s.directory.writeGroupFilter(groups[due], s.workers.startJob())
	groups[due].setFilter(created)
	if errors.Is(err, ErrCorrupt) || errors.Is(err, errClosed) {
		return err
	}
	if err == nil {
		c.groupFilters.opened = append(c.groupFilters.opened, created)
		c.signal.notify()
	}
	return nil
}
