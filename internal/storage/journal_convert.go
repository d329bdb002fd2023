package storage

import (
	"cmp"
	"maps"
	"slices"
)

// convertJournal atomically replaces found, which has sectorJournalVersion, by a journal of the current format with the
// same name, salt and frames. The new file is no copy, so its newest frame takes over findings, which are those of found.
func convertJournal(directory *storeDirectory, found *foundJournal, findings Findings) (*foundJournal, error) {
	var frames []frame
	for _, source := range slices.SortedFunc(maps.Values(found.frames), func(a, b *frame) int { return cmp.Compare(a.sequence, b.sequence) }) {
		if source.sequence < found.newest.sequence {
			frames = append(frames, *source)
		}
	}
	frames = append(frames, *found.newest)
	newest := &frames[len(frames)-1]
	newest.findings, newest.stamp = findings, fileStamp{nameID: found.nameID, isSealed: true}
	converted, err := createJournal(directory, journalHeader{found.salt, found.owner}, frames, found.size)
	if err != nil {
		return nil, err
	}
	converted.file.Close() // It is synced.
	if err := directory.fs.Rename(directory.getPath(converted.getName()), directory.getPath(found.name)); err != nil {
		return nil, err
	}
	if err := directory.fs.SyncDirectory(directory.path); err != nil {
		return nil, err
	}
	result, err := readJournal(directory, found.name)
	if err == nil && (result == nil || result.mayLackFrames) {
		return nil, newCorruptionError("journal %s is damaged after its conversion", directory.getPath(found.name))
	}
	return result, err
}
