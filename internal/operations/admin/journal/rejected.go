package journal

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
)

// Attempt is the path, without a suffix, of the markers of one sending of an update. A log that
// rejects an update may be restored and then accept it, so a rejection applies to one attempt only.
type Attempt string

// beginAttempt must precede appendJournal, whose sync of the directory makes the marker durable.
func beginAttempt(journalDirectory string, hash updateHash) (Attempt, error) {
	if err := atomicfile.MakeDirectory(journalDirectory, 0o700); err != nil {
		return "", err
	}
	attempt := Attempt(filepath.Join(journalDirectory, string(hash)+"-"+rand.Text()))
	return attempt, os.WriteFile(string(attempt)+sentSuffix, nil, 0o600)
}

// MarkRejected durably records that the update contradicted the log in this attempt.
func (s Attempt) MarkRejected() error {
	return atomicfile.WriteDurably(string(s)+rejectedSuffix, nil)
}

// RemoveMarker must follow the update's confirmation, which takes precedence over every rejection.
// A marker that remains is harmless.
func (s Attempt) RemoveMarker() { _ = os.Remove(string(s) + sentSuffix) }

// findRejectedUpdates returns the updates whose every recorded attempt was rejected. files is sorted by name.
func findRejectedUpdates(files []os.DirEntry) map[updateHash]bool {
	isRejected := map[updateHash]bool{}
	for _, file := range files {
		attempt, isSent := strings.CutSuffix(file.Name(), sentSuffix)
		if !isSent {
			continue
		}
		_, hasRejection := slices.BinarySearchFunc(files, attempt+rejectedSuffix, func(other os.DirEntry, name string) int {
			return strings.Compare(other.Name(), name)
		})
		hash, _, _ := strings.Cut(attempt, "-")
		if areOthersRejected, hasOthers := isRejected[updateHash(hash)]; !hasOthers || areOthersRejected {
			isRejected[updateHash(hash)] = hasRejection
		}
	}
	return isRejected
}

// AppendAttempt returns once signed, and the marker of a new attempt to send it, are durable.
func (j *Journal) AppendAttempt(logSize uint64, partIndex int, signed authority.Signed) (Attempt, error) {
	attempt, err := beginAttempt(j.directory, hashUpdate(signed))
	if err != nil {
		return "", err
	}
	return attempt, j.appendJournal(logSize, partIndex, signed)
}

// ReadRejections returns a function that reports whether every recorded attempt to send an entry was rejected.
func (j *Journal) ReadRejections() (func(Entry) bool, error) {
	files, err := j.listJournalFiles()
	isRejected := findRejectedUpdates(files)
	return func(entry Entry) bool { return isRejected[formatUpdateHash(entry.Hash)] }, err
}
