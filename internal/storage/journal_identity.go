package storage

import (
	"math/rand/v2"
	"time"
)

// FileIdentity has the attributes of a file that no copy of it has. Each is 0 if it is not readable.
type FileIdentity struct {
	// BirthTime is in nanoseconds since the Unix epoch.
	BirthTime uint64
	// HandleHash is that of the file handle, which has the inode's number and generation. The number alone is reused at once.
	HandleHash uint64
	// HandleType names the handle's encoding, which a mount option can change.
	HandleType uint64
}

// isSameFile reports whether both have some attribute, and differ in none that both have.
func (i FileIdentity) isSameFile(other FileIdentity) (isSame bool) {
	if i.HandleType != other.HandleType {
		i.HandleHash = 0
	}
	for _, pair := range [...][2]uint64{{i.BirthTime, other.BirthTime}, {i.HandleHash, other.HandleHash}} {
		if pair[0] != 0 && pair[1] != 0 {
			if isSame = pair[0] == pair[1]; !isSame {
				return false
			}
		}
	}
	return isSame
}

// journalNameID is the number in a journal's name: the time of the rename in Unix milliseconds, and then nameRandomBitCount random bits.
type journalNameID uint64

const nameRandomBitCount = 20

func drawNameID(renameTime time.Time) journalNameID {
	return journalNameID(renameTime.UnixMilli())<<nameRandomBitCount | rand.N[journalNameID](1<<nameRandomBitCount)
}

// drawPastNameID returns a name whose time explains no change of a file.
func drawPastNameID() journalNameID { return drawNameID(time.UnixMilli(rand.Int64N(1 << 40))) }

func (n journalNameID) getTime() int64 { return int64(n>>nameRandomBitCount) * int64(time.Millisecond) }

// fileStamp is what a frame records about its file.
type fileStamp struct {
	identity FileIdentity
	// nameID is that of the last rename that had ended at writeTime, which is in Unix nanoseconds and precedes the write.
	nameID    journalNameID
	writeTime int64
	// isSealed means that no commit follows while the file has nameID, so an overwrite under that name can hide none.
	isSealed bool
}

// explainsChangeTime reports whether the store itself can have made the last change to a file whose newest frame has
// s. An overwrite in place keeps the name and the identity, but no program can set the change time.
// The store's own change comes at most maxDelay after the time that it has recorded.
func (s fileStamp) explainsChangeTime(nameID journalNameID, times FileTimes, maxDelay time.Duration) bool {
	switch {
	case s.isSealed && nameID == s.nameID:
		return true
	case times.Change == times.Modification: // The last change was a write, which may be a torn one after a rename.
		return times.Change <= max(s.writeTime, nameID.getTime())+int64(maxDelay)
	case nameID == s.nameID: // The frame followed the rename, but a power loss can undo its change of the times.
		return times.Change <= s.writeTime
	}
	return times.Change <= nameID.getTime()+int64(maxDelay)
}

// isOriginal reports whether the file is the one that the store has written, and no copy.
func (j *foundJournal) isOriginal(maxDelay time.Duration) bool {
	stamp := j.newest.stamp
	stamp.writeTime = max(stamp.writeTime, j.tornWriteTime)
	return stamp.identity.isSameFile(j.identity) && (j.formatVersion == sectorJournalVersion || stamp.explainsChangeTime(j.nameID, j.times, maxDelay))
}

// renewJournalName renames an intact journal whose change time the next Open would take for an overwrite, as after
// a chown, or after a write that was delayed or has failed. It does nothing during a checkpoint, which renames the file.
func (w *logWriter) renewJournalName() error {
	journal := w.journal
	if w.checkpointDone != nil {
		return nil
	}
	times, err := journal.file.GetTimes()
	if err != nil || journal.newest.stamp.explainsChangeTime(journal.getNameID(), times, journal.limits.maxChangeDelay) {
		return err
	}
	if err := w.verifyJournal(); err != nil {
		return err
	}
	return journal.renameNow()
}
