package storage

import (
	"bytes"
	"fmt"
	"math"
	"slices"
)

const (
	manifestMagic = "qcmeshkv"
	formatVersion = 5
	// unpartitionedFormatVersion has only legacy runs, as do all earlier versions.
	unpartitionedFormatVersion = 4
	// legacyJournalFormatVersion has its journal in the data directory. Open upgrades it.
	legacyJournalFormatVersion = 3
	// unjournaledFormatVersion has no journal and no store ID, and pads batches to minPaddingUnit.
	// Open upgrades it.
	unjournaledFormatVersion = 2
	// These limits keep offset arithmetic on decoded fields from overflowing.
	maxPosition      = 1 << 62
	maxRunEntryCount = 1 << 48
)

// manifest is the durable description of a store, with its open files. A published manifest is
// immutable. Files are closed only after a manifest without them is published, so a reader that
// gets an error retries if the manifest has changed.
type manifest struct {
	version       uint64 // As decoded. encodeManifest always writes formatVersion.
	id            storeID
	logVersion    logVersion    // That of the last checkpoint.
	journalSalt   uint64        // That of the journal that has led to logVersion; 0 if there was none.
	legacyJournal legacyJournal // As decoded.
	origin        Origin
	checkpoint    Position    // The runs cover every record before it.
	segments      segmentList // Ascending and never empty. The last one is active.
	runs          []*run      // Oldest first.
	pruned        KeySet
	prunedTime    uint64 // See Store.GetPrunedTime.
	prunePending  bool   // The space of the pruned ranges is not all freed yet.
	fork          *forkPoint

	// These are not stored.
	frontiers frontierSet
	// segmentSize is the size at which the active segment is sealed.
	segmentSize Position
}

func (m *manifest) setRuns(runs []*run) {
	m.runs, m.frontiers = runs, m.frontiers.withRuns(m.runs, runs)
}

// findEntry returns the newest entry for key in the runs whose record the log has.
func (m *manifest) findEntry(key Key, mode readMode, buffer *blockBuffer) (result entry, found bool, err error) {
	if !m.frontiers.getFrontier(key.Space).mayContain(key.Round) {
		return entry{}, false, nil
	}
	var passed, excluding *groupFilter
	searchCount, hasGuessed := 0, false
	for _, source := range slices.Backward(m.runs) {
		shared := source.groupFilter.Load()
		if shared != nil && shared == excluding {
			continue
		}
		rowIndex, isCovered := source.findCoveringRow(key)
		if !isCovered {
			continue
		}
		if searchCount++; mode == readCached && searchCount > maxCachedSearchCount {
			return entry{}, false, ErrNotCached
		}
		if shared != nil && shared != passed {
			if mayContain, err := shared.mayContain(key, mode, buffer); err != nil {
				return entry{}, false, err
			} else if !mayContain {
				excluding = shared
				continue
			}
			passed = shared
		}
		// Apart from outliers, only one search guesses, because a miss costs more that way than with the filter.
		isOutlier := source.spaces[rowIndex].outliers.covers(key.Round)
		if found = false; isOutlier || !hasGuessed {
			result, found, err = source.guessEntry(key, rowIndex, mode, buffer)
			hasGuessed = hasGuessed || !isOutlier
		}
		if !found && err == nil {
			result, found, err = source.findEntry(key, mode, buffer)
		}
		if err != nil || found && m.segments.hasRecord(result.position) {
			return result, found, err
		}
		if shared == nil {
			source.missCount.Add(1)
		}
	}
	return entry{}, false, nil
}

// isConverting reports whether a part of the log has only legacy runs.
func (m *manifest) isConverting() bool {
	return slices.ContainsFunc(m.runs, func(listed *run) bool { return listed.isLegacy })
}

func (m *manifest) getActiveSegment() *segment   { return &m.segments[len(m.segments)-1] }
func (m *manifest) getSealedSegments() []segment { return m.segments[:len(m.segments)-1] }

// findSegment returns the segment that segmentList.findIndex selects. It raises the end of the active
// one to durable, which the caller must load before it loads the manifest.
func (m *manifest) findSegment(position, durable Position) segment {
	index := m.segments.findIndex(position)
	result := m.segments[index]
	if index == len(m.segments)-1 {
		result.end = max(result.end, durable)
	}
	return result
}

// visitLog calls visit for each record from start to end, which was durable before the manifest was loaded.
func (m *manifest) visitLog(start, end Position, visit func(record) error) error {
	reader := acquireReader()
	defer releaseReader(reader)
	for _, source := range m.segments.selectRange(start, end) {
		if source.end > end || source.base == m.getActiveSegment().base {
			source.end = end
		}
		reader.reset(source, start, sequentialReadSize)
		if err := reader.visitRecords(visit); err != nil {
			return err
		}
	}
	return nil
}

// getNames returns the set of the listed files' names.
func (m *manifest) getNames() map[string]bool {
	names := map[string]bool{}
	if m.legacyJournal.size > 0 {
		names[m.legacyJournal.getName()] = true
	}
	for _, listed := range m.segments {
		names[listed.getName()] = true
	}
	for _, listed := range m.runs {
		names[listed.getName()] = true
	}
	return names
}

// advanceLog records that the active segment has the log up to version.
func (m *manifest) advanceLog(version logVersion) {
	active := m.getActiveSegment()
	m.logVersion, active.end = version, max(active.end, version.end)
}

// isDecoded is false for the manifest of a new or salvaged store.
func (m *manifest) isDecoded() bool { return m.version != 0 }

func (m *manifest) hasStoreID() bool { return m.version >= legacyJournalFormatVersion }

func (m *manifest) getLogSize() (size Position) {
	for _, listed := range m.segments {
		size += listed.end - listed.base
	}
	return size
}

// closeFiles ignores errors: everything that was reported durable has been synced.
func (m *manifest) closeFiles() {
	for _, opened := range m.segments {
		if opened.file != nil {
			opened.file.Close()
		}
	}
	for _, opened := range m.runs {
		if opened.file != nil {
			opened.file.Close()
		}
	}
}

func appendFields(data []byte, fields ...uint64) []byte {
	for _, field := range fields {
		data = littleEndian.AppendUint64(data, field)
	}
	return data
}

func encodeFlag(isSet bool) uint64 {
	if isSet {
		return 1
	}
	return 0
}

func encodeManifest(m *manifest) []byte {
	data := []byte(manifestMagic)
	data = appendFields(data, formatVersion, uint64(m.id), uint64(m.logVersion.end), m.logVersion.hash, m.journalSalt)
	data = appendFields(data, uint64(m.origin), uint64(m.checkpoint), encodeFlag(m.prunePending), m.prunedTime, uint64(len(m.segments)))
	for _, listed := range m.segments {
		data = appendFields(data, uint64(listed.base), uint64(listed.end), listed.salt, uint64(len(listed.holes)))
		for _, skipped := range listed.holes {
			data = appendFields(data, uint64(skipped.start), uint64(skipped.end))
		}
	}
	data = appendFields(data, uint64(len(m.runs)))
	for _, listed := range m.runs {
		data = appendFields(data, listed.salt, uint64(listed.entryCount), uint64(listed.spaceCount))
		data = appendFields(data, encodeFlag(listed.isLegacy), uint64(listed.start), uint64(listed.end), uint64(listed.logSize), uint64(listed.footerOffset), uint64(listed.spanCount))
	}
	data = appendFields(data, uint64(len(m.pruned)))
	for _, pruned := range m.pruned {
		data = appendFields(data, uint64(pruned.LastSpace-pruned.FirstSpace)<<32|uint64(pruned.FirstSpace), pruned.ThroughRound)
	}
	if m.fork != nil {
		data = append(appendFields(data, uint64(m.fork.writtenEnd)), encodeManifest(m.fork.manifest)...)
	}
	return sealBlock(data, 0, 0, 0)
}

// fieldDecoder reads the fields of a manifest or a journal. After the first error every field is 0.
type fieldDecoder struct {
	data []byte
	err  error
}

func (d *fieldDecoder) readField(name string, lowest, highest uint64) uint64 {
	if d.err == nil && len(d.data) < 8 {
		d.err = newCorruptionError("manifest ends before field %q", name)
	}
	if d.err != nil {
		return 0
	}
	value := littleEndian.Uint64(d.data)
	d.data = d.data[8:]
	if value < lowest || value > highest {
		d.err = newCorruptionError("manifest field %q is %d, expected %d to %d", name, value, lowest, highest)
		return 0
	}
	return value
}

func (d *fieldDecoder) readCount(name string, lowest uint64) uint64 {
	return d.readField(name, lowest, uint64(len(d.data)/16))
}

func (d *fieldDecoder) readPosition(name string, lowest, highest Position) Position {
	return Position(d.readField(name, uint64(lowest), uint64(highest)))
}

func (d *fieldDecoder) readLogVersion(lowestEnd Position) logVersion {
	return logVersion{d.readPosition("log end", lowestEnd, maxPosition), d.readField("log hash", 0, math.MaxUint64)}
}

func (d *fieldDecoder) readSegment(previousEnd Position) segment {
	result := segment{base: d.readPosition("segment base", previousEnd, maxPosition)}
	result.end = d.readPosition("segment end", result.base, maxPosition)
	result.salt = d.readField("segment salt", 0, math.MaxUint64)
	skipped := hole{end: result.base}
	for range d.readCount("hole count", 0) {
		skipped.start = d.readPosition("hole start", skipped.end, result.end)
		skipped.end = d.readPosition("hole end", skipped.start, alignToSector(result.end))
		result.holes = append(result.holes, skipped)
	}
	return result
}

func (d *fieldDecoder) readRunInfo(owner *manifest) runInfo {
	info := runInfo{
		salt:       d.readField("run salt", 0, math.MaxUint64),
		entryCount: int(d.readField("run entry count", 1, maxRunEntryCount)),
		spaceCount: int(d.readField("run space count", 1, maxRunEntryCount)),
	}
	if owner.version <= unpartitionedFormatVersion {
		info.isLegacy, info.end, info.footerOffset = true, owner.checkpoint, computeSectionsSize(max(info.entryCount, 1), legacyLeafFormat)
		return info
	}
	info.isLegacy = d.readField("run is legacy", 0, 1) == 1
	info.start = d.readPosition("run start", 0, owner.checkpoint)
	info.end = d.readPosition("run end", info.start, owner.checkpoint)
	info.logSize = d.readPosition("run log size", 0, info.end-info.start)
	info.footerOffset = int(d.readPosition("run footer offset", 0, maxPosition))
	info.spanCount = int(d.readField("run span count", 0, maxRunEntryCount))
	return info
}

func (d *fieldDecoder) readPrunedRanges() (pruned KeySet) {
	var lowestSpace uint64
	for range d.readCount("pruned range count", 0) {
		spaces := d.readField("pruned spaces", 0, math.MaxUint64)
		first := spaces & math.MaxUint32
		last := first + spaces>>32
		if d.err == nil && (first < lowestSpace || last > math.MaxUint32) {
			d.err = newCorruptionError("manifest has pruned spaces %d to %d, expected a part of %d to %d", first, last, lowestSpace, uint32(math.MaxUint32))
		}
		pruned = pruned.appendRange(KeyRange{uint32(first), uint32(last), d.readField("pruned round", 0, math.MaxUint64)})
		lowestSpace = last + 1
	}
	return pruned
}

// readForkPoint reads all remaining bytes.
func (d *fieldDecoder) readForkPoint() *forkPoint {
	fork := &forkPoint{writtenEnd: d.readPosition("written end", 0, maxPosition)}
	if d.err == nil {
		fork.manifest, d.err = decodeManifest(d.data)
	}
	if d.err == nil && (fork.manifest.logVersion.hash == 0 || fork.manifest.fork != nil) {
		d.err = newCorruptionError("the manifest of the fork point has no log hash, or has a fork point")
	}
	d.data = nil
	return fork
}

func decodeManifest(block []byte) (*manifest, error) {
	payload, valid := verifyBlock(block, 0, 0)
	payload, hasMagic := bytes.CutPrefix(payload, []byte(manifestMagic))
	if !valid || !hasMagic {
		return nil, newCorruptionError("manifest of %d bytes has a wrong checksum or magic", len(block))
	}
	decoder := fieldDecoder{data: payload}
	result := &manifest{version: decoder.readField("version", 1, math.MaxUint64)}
	switch result.version {
	case unjournaledFormatVersion:
	case legacyJournalFormatVersion:
		result.id = storeID(decoder.readField("store ID", 0, math.MaxUint32))
		result.legacyJournal.salt = decoder.readField("journal salt", 0, math.MaxUint64)
		result.legacyJournal.size = int64(decoder.readField("journal size", 0, maxLegacyJournalSize))
	case unpartitionedFormatVersion, formatVersion:
		result.id = storeID(decoder.readField("store ID", 0, math.MaxUint32))
		result.logVersion = decoder.readLogVersion(0)
		result.journalSalt = decoder.readField("journal salt", 0, math.MaxUint64)
	default:
		return nil, fmt.Errorf("format version is %d, but this program reads only versions %d to %d", result.version, unjournaledFormatVersion, formatVersion)
	}
	result.origin = Origin(decoder.readField("origin", 0, uint64(OriginSalvaged)))
	result.checkpoint = decoder.readPosition("checkpoint", 0, maxPosition)
	result.prunePending = decoder.readField("prune pending", 0, 1) == 1
	if result.version > unpartitionedFormatVersion {
		result.prunedTime = decoder.readField("pruned time", 0, math.MaxUint64)
	}
	var previousEnd Position
	for range decoder.readCount("segment count", 1) {
		result.segments = append(result.segments, decoder.readSegment(previousEnd))
		previousEnd = result.getActiveSegment().end
	}
	for range decoder.readCount("run count", 0) {
		result.runs = append(result.runs, &run{runInfo: decoder.readRunInfo(result)})
	}
	result.pruned = decoder.readPrunedRanges()
	if result.version >= unpartitionedFormatVersion && len(decoder.data) > 0 {
		result.fork = decoder.readForkPoint()
	}
	if decoder.err != nil {
		return nil, decoder.err
	}
	if len(decoder.data) > 0 {
		return nil, newCorruptionError("manifest has %d trailing bytes", len(decoder.data))
	}
	return result, nil
}
