package storage

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Findings is a set of reasons not to rely on the journal as proof that the store has all that
// it once reported durable. Every frame repeats them, so they last until Store.ReleaseJournal.
type Findings uint8

const (
	// JournalMissing means that Open found no readable journal.
	JournalMissing Findings = 1 << iota
	// JournalMismatched means that the log did not end within the journal, that damage may hide the journal's end, or that a second journal was ahead of it.
	JournalMismatched
	// JournalCopied means that the journal's file had another identity than it records, that another program may have overwritten it, or that there was a second journal.
	JournalCopied
	// JournalUpgraded means that the store had an earlier format version, and that Open found no journal of it or of a later state.
	JournalUpgraded
	// JournalObsolete implies JournalMismatched, and means that the store has run with a later journal than all that Open
	// found. That one may return in their place, as when its volume is mounted, and then lacks all commits since.
	JournalObsolete

	// interimFindings mark a journal that continues a stale store.
	interimFindings = JournalMissing | JournalMismatched
)

// ForeignJournalError reports a journal whose owner is not Options.Owner. Open has changed no file.
type ForeignJournalError struct {
	Path  string
	Owner []byte
}

func (e *ForeignJournalError) Error() string {
	return fmt.Sprintf("journal %s belongs to another owner, %x", e.Path, e.Owner)
}

// foundJournal is a journal that Open has read.
type foundJournal struct {
	*journalContent
	name     string
	nameID   journalNameID
	identity FileIdentity
	times    FileTimes
}

func (j *foundJournal) isInterim() bool { return j.newest.findings&interimFindings != 0 }

// findFirstFrame returns nil if that frame is overwritten.
func (j *foundJournal) findFirstFrame() *frame {
	for _, next := range j.frames {
		if next.sequence == 1 {
			return next
		}
	}
	return nil
}

// isUpgradeBefore reports whether the journal has upgraded a store whose log ended before end, and was never released.
func (j *foundJournal) isUpgradeBefore(end Position) bool {
	first := j.findFirstFrame()
	return j.newest.findings&JournalUpgraded != 0 && first != nil && first.version.end < end
}

// journalSet is the content of the journal directory.
type journalSet struct {
	directory      *storeDirectory
	names          []string
	maxChangeDelay time.Duration // That of limits.
	// readable has the journals with a header and a frame. The preferred one is first.
	readable []*foundJournal

	// compareLog sets the rest.

	// current is the journal that continues the log, or nil.
	current  *foundJournal
	findings Findings
	// continuesForkPoint means that current continues the log only after revertToForkPoint.
	continuesForkPoint bool
	// commits continue the log, in log order. Without current, they have gaps and are for a salvage.
	commits []journaledCommit
	// interim has the journals of stale stores that the owner has run since it last used current.
	interim []*journalContent
}

// readJournals changes no file.
func readJournals(directory *storeDirectory, owner []byte, maxChangeDelay time.Duration) (*journalSet, error) {
	names, err := directory.listJournalNames()
	if err != nil {
		return nil, err
	}
	set := &journalSet{directory: directory, names: names, maxChangeDelay: maxChangeDelay}
	for _, name := range names {
		found, err := readJournal(directory, name)
		switch {
		case err != nil:
			return nil, fmt.Errorf("journal %s: %w", directory.getPath(name), err)
		case found == nil:
		case !bytes.Equal(found.owner, owner):
			return nil, &ForeignJournalError{Path: directory.getPath(name), Owner: found.owner}
		case found.newest != nil:
			set.readable = append(set.readable, found)
		}
	}
	slices.SortStableFunc(set.readable, func(a, b *foundJournal) int {
		return cmp.Or(cmp.Compare(a.newest.findings&interimFindings, b.newest.findings&interimFindings),
			cmp.Compare(b.newest.version.end, a.newest.version.end), cmp.Compare(b.newest.sequence, a.newest.sequence))
	})
	return set, nil
}

// readJournal returns nil if the file has no valid header.
func readJournal(directory *storeDirectory, name string) (*foundJournal, error) {
	data, err := directory.readDurableContent(name, maxJournalFileSize)
	if err != nil {
		return nil, err
	}
	content, err := decodeJournal(data)
	if errors.Is(err, ErrCorrupt) {
		return nil, nil //nolint:nilnil // A damaged journal counts as a missing one.
	}
	if err != nil {
		return nil, err
	}
	file, _, err := directory.openFile(name, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	times, err := file.GetTimes()
	identity, identityErr := file.GetIdentity()
	nameID, _ := parseSaltedName(name, journalNameFormat)
	return &foundJournal{content, name, journalNameID(nameID), identity, times}, errors.Join(err, identityErr)
}

func (d *storeDirectory) listJournalNames() ([]string, error) {
	names, err := d.fs.ListDirectory(d.path)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		_, isJournal := parseSaltedName(name, journalNameFormat)
		return !isJournal
	}), err
}

// listCommits returns the records of frames, which are newest first, in log order.
func listCommits(frames []*frame) (commits []journaledCommit) {
	for _, next := range slices.Backward(frames) {
		if len(next.records) > 0 {
			commits = append(commits, next.getCommit())
		}
	}
	return commits
}

// findContinuation returns the commits that follow the log of loaded, and whether they are all that
// the journal has had. The segments' files end at writtenEnd.
func (j *foundJournal) findContinuation(loaded *manifest, writtenEnd Position) (commits []journaledCommit, isComplete bool) {
	frames, isComplete := j.listFrames(loaded.logVersion, j.newest.version)
	commits = listCommits(frames)
	switch {
	case !isComplete || j.mayLackFrames:
		return nil, false
	case loaded.logVersion.hash == 0:
		return nil, len(commits) == 0 // An interrupted Open has created the journal.
	case len(commits) > 0 && commits[0].start != alignToSector(loaded.getActiveSegment().end):
		return nil, false
	}
	// A segment gets only records that the journal has.
	return commits, writtenEnd <= alignToSector(j.newest.version.end)
}

// listDamagedContinuation returns the remaining commits after version, if the journal has led through it.
func (j *foundJournal) listDamagedContinuation(version logVersion) []journaledCommit {
	if version != j.newest.base && (j.frames[version] == nil || version.end <= j.newest.base.end) {
		return nil
	}
	return selectCommits(j.listAllCommits(), alignToSector(version.end))
}

func (j *foundJournal) listAllCommits() (commits []journaledCommit) {
	for _, next := range j.frames {
		if len(next.records) > 0 {
			commits = append(commits, next.getCommit())
		}
	}
	return commits
}

// isObsolete reports whether the store of loaded was last written with another journal, or with a later copy of this one.
// It is false for a journal with JournalMissing, which already states that.
func (j *foundJournal) isObsolete(loaded *manifest, files *listing) bool {
	switch {
	case j.newest.findings&JournalMissing != 0:
		return false
	case loaded.isDecoded():
		return loaded.journalSalt != 0 && (j.salt != loaded.journalSalt || j.newest.version.end < loaded.logVersion.end)
	}
	if !slices.ContainsFunc(files.segments, isWritten) {
		return false
	}
	// Without a manifest, only a journal that continues the last segment is known to be the store's.
	// An interrupted salvage leaves an empty segment with a new salt.
	var last segment
	for _, found := range files.segments {
		if isWritten(found) || found.salt == j.newest.segmentSalt {
			last = found
		}
	}
	return last.salt != j.newest.segmentSalt || last.end < j.newest.base.end || last.end > alignToSector(j.newest.version.end)
}

// compareLog selects the journal that continues the log of loaded, which has no segment if the manifest is unreadable.
func (s *journalSet) compareLog(loaded *manifest, files *listing) {
	for _, candidate := range s.readable {
		commits, isComplete := candidate.findContinuation(loaded, files.getWrittenEnd(loaded))
		if fork := loaded.fork; !isComplete && fork != nil && !candidate.startsAt(fork.manifest.logVersion) {
			commits, isComplete = candidate.findContinuation(fork.manifest, fork.writtenEnd)
			s.continuesForkPoint = isComplete
		}
		if isComplete {
			s.current, s.commits = candidate, commits
			s.compareOtherJournals()
			return
		}
	}
	switch {
	case len(s.names) == 0 && loaded.isDecoded() && loaded.logVersion.hash == 0:
		s.findings = JournalUpgraded
	case len(s.readable) == 0:
		s.findings = JournalMissing
	default:
		s.findings = JournalMismatched
		if !slices.ContainsFunc(s.readable, func(found *foundJournal) bool { return !found.isObsolete(loaded, files) }) {
			s.findings |= JournalObsolete
		}
	}
	for _, other := range s.readable {
		s.findings |= other.newest.findings & (JournalMissing | JournalObsolete)
		switch {
		case len(s.commits) > 0:
		case !loaded.isDecoded():
			s.commits = other.listAllCommits()
		case loaded.logVersion.hash != 0:
			s.commits = other.listDamagedContinuation(loaded.logVersion)
		}
	}
}

// compareLegacyLog makes the start an upgrade if all journals come from starts on an empty or an older store. The
// store has an earlier format version, so its end is known only after the replay.
func (s *journalSet) compareLegacyLog(end Position) {
	var interim []*journalContent
	for _, other := range s.readable {
		if other.newest.findings&JournalMissing != 0 || other.isUpgradeBefore(end) {
			interim = append(interim, other.journalContent)
		}
	}
	if len(interim) == len(s.names) {
		s.findings, s.interim = JournalUpgraded, interim
	}
}

func (s *journalSet) compareOtherJournals() {
	newest := s.current.newest
	s.findings = newest.findings
	if s.current.isInterim() {
		return // Its findings have kept the others.
	}
	if !s.current.isOriginal(s.maxChangeDelay) || len(s.readable) < len(s.names) {
		s.findings |= JournalCopied
	}
	first := s.current.findFirstFrame()
	for _, other := range s.readable {
		switch {
		case other == s.current:
		case other.isInterim(), first != nil && newest.findings&JournalUpgraded != 0 && other.isUpgradeBefore(first.version.end):
			s.interim = append(s.interim, other.journalContent)
		case other.newest.version.end > newest.version.end:
			s.findings |= JournalMismatched
		default:
			s.findings |= JournalCopied
		}
	}
}

// applyJournal writes the commits that follow the manifest to the active segment. They replace what
// an interrupted checkpoint has left there.
func (r *recovery) applyJournal() error {
	commits, active := r.journals.commits, r.manifest.getActiveSegment()
	batch := extent{start: commits[0].start}
	for _, next := range commits {
		if next.start != batch.getEnd() {
			batch.data = appendPadding(batch.data, batch.getEnd())
		}
		if next.start != batch.getEnd() {
			return newCorruptionError("journal has a commit at position %d, expected %d", next.start, batch.getEnd())
		}
		batch.data = append(batch.data, next.data...)
	}
	file, err := r.openSegmentForReplay(active)
	if err != nil {
		return err
	}
	defer file.Close()
	offset, end := int64(batch.start-active.base), batch.getEnd()
	if err := file.Truncate(offset); err != nil {
		return err
	}
	if err := r.directory.writeAt(file, appendPadding(batch.data, end), offset); err != nil {
		return err
	}
	if err := r.directory.syncNewFile(file); err != nil {
		return err
	}
	active.end = end
	r.files.setSegmentEnd(*active, alignToSector(end))
	return nil
}

// openSegmentForReplay marks the store as corrupt if active is missing or truncated, which the replay would hide.
func (r *recovery) openSegmentForReplay(active *segment) (File, error) {
	file, _, err := r.directory.openFile(active.getName(), int64(active.end-active.base))
	if !errors.Is(err, ErrCorrupt) {
		return file, err
	}
	if err := r.markDamaged(active.getName()); err != nil {
		return nil, err
	}
	if file, _, err = r.directory.openFile(active.getName(), 0); errors.Is(err, ErrCorrupt) {
		return r.directory.createFile(active.getName())
	}
	return file, err
}

// GetFindings returns what Open has found out about the journal, now or since the last ReleaseJournal.
func (s *Store) GetFindings() Findings { return s.findings }

// ListInterimValues returns the last value of key in the journal of each stale store that the owner has
// run in place of this one. isComplete is false if such a value may be overwritten. It does no I/O.
func (s *Store) ListInterimValues(key Key) (values [][]byte, isComplete bool) {
	s.mutex.Lock()
	journals := s.interimJournals
	s.mutex.Unlock()
	for _, interim := range journals {
		value, isKnown := interim.findLastValue(key)
		if !isKnown {
			return nil, false
		}
		if value != nil {
			values = append(values, value)
		}
	}
	return values, true
}

// findLastValue returns nil if the journal has never had key.
func (j *journalContent) findLastValue(key Key) (value []byte, isKnown bool) {
	for next := j.newest; next != nil && !j.mayLackFrames; next = j.getPredecessor(next) {
		for data := next.records; len(data) >= headerSize; {
			size := min(headerSize+int(decodeValueLength(data)), len(data))
			if decodeKey(data[4:]) == key {
				value = data[headerSize:size]
			}
			data = data[size:]
		}
		if value != nil || next.sequence == 1 {
			return bytes.Clone(value), true
		}
	}
	return nil, false
}
