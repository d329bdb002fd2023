package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const temporaryJournalName = "journal.tmp"

// ErrLaterFrame reports a frame in the journal that this store has not written, as after a resume from a memory snapshot.
var ErrLaterFrame = errors.New("storage: the journal has a later frame than this process has written")

// errJournalChanged is an ErrFileChanged that leaves the data directory usable.
var errJournalChanged = fmt.Errorf("%w: the journal lacks its commits", ErrFileChanged)

// journalFile is the open journal of a store. Its methods are safe for concurrent use, except that rename needs one caller at a time.
type journalFile struct {
	journalHeader
	directory *storeDirectory
	file      File
	// names has the file's name twice, or its old and its new name during a rename.
	names atomic.Pointer[[2]string]
	// nameID is the journalNameID of the last rename that has ended.
	nameID atomic.Uint64
}

func (j *journalFile) getName() string          { return j.names.Load()[0] }
func (j *journalFile) getNameID() journalNameID { return journalNameID(j.nameID.Load()) }

// createJournal writes the whole file, so that a commit changes no file metadata. It places frames in their order, in a
// file of at least minSize bytes. The file is durable, but does not have a journal's name yet.
func createJournal(directory *storeDirectory, header journalHeader, frames []frame, minSize int64) (*journalFile, error) {
	j := &journalFile{journalHeader: header, directory: directory}
	j.names.Store(&[2]string{temporaryJournalName, temporaryJournalName})
	var err error
	if j.file, err = directory.createFile(temporaryJournalName); err != nil {
		return nil, err
	}
	if err := j.writeInitialContent(frames, minSize); err != nil {
		_ = directory.discardFile(j.file, temporaryJournalName) // The next attempt overwrites it otherwise.
		return nil, err
	}
	return j, nil
}

func (j *journalFile) writeInitialContent(frames []frame, minSize int64) error {
	identity, err := j.file.GetIdentity()
	if err != nil {
		return err
	}
	end := int64(firstFrameOffset)
	for index := range frames {
		frames[index].location = fileRange{end, end + computeFrameSize(Position(len(frames[index].records)))}
		end = frames[index].location.end
	}
	size := max(end, minSize)
	content := j.encodePrefix(size)
	for index := range frames {
		next := &frames[index]
		next.stamp.identity, next.fileSize = identity, size
		content = append(content, j.encodeFrame(nil, next, []extent{{data: next.records}})...)
	}
	if err := j.directory.writeAt(j.file, append(content, j.encodeEmptyUnits(fileRange{end, size}, 0)...), 0); err != nil {
		return err
	}
	return j.file.Sync()
}

func reopenJournal(directory *storeDirectory, found *foundJournal) (j *journalFile, err error) {
	j = &journalFile{journalHeader: found.journalHeader, directory: directory}
	j.names.Store(&[2]string{found.name, found.name})
	j.file, _, err = directory.openFile(found.name, 0)
	return j, err
}

// repairPrefix rewrites the invalid copies of the header and of the size record, one at a time.
func (j *journalFile) repairPrefix(found *foundJournal) error {
	for _, offset := range found.invalidPrefixOffsets {
		if err := errors.Join(j.directory.writeAt(j.file, j.encodePrefix(found.size)[offset:][:sectorSize], offset), j.file.Sync()); err != nil {
			return err
		}
	}
	return nil
}

// renameNow is rename with the present time. A rename or a write that waits for a frozen file system takes effect
// even after a kill, long after the time that it records. So each first waits in a call that has no effect.
func (j *journalFile) renameNow() error {
	j.file.WaitUntilThawed()
	return j.rename(drawNameID(time.Now()))
}

// rename durably gives the file an unused name, so that no older copy of the directory can overwrite it.
func (j *journalFile) rename(nameID journalNameID) error {
	oldName, newName := j.getName(), formatJournalName(uint64(nameID))
	if err := j.checkLink(); err != nil {
		return err
	}
	j.names.Store(&[2]string{oldName, newName})
	err := j.directory.fs.Rename(j.directory.getPath(oldName), j.directory.getPath(newName))
	if err == nil {
		j.names.Store(&[2]string{newName, newName})
		j.nameID.Store(uint64(nameID))
		err = j.directory.fs.SyncDirectory(j.directory.path)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return j.newUnlinkError()
	}
	return err
}

func (j *journalFile) newUnlinkError() error {
	return fmt.Errorf("%w: %s was deleted, moved or replaced", errJournalChanged, j.directory.getPath(j.getName()))
}

// findName returns errJournalChanged unless isFound holds for a name of the file.
func (j *journalFile) findName(isFound func(name string) (bool, error)) error {
	for {
		names := j.names.Load()
		for _, name := range names {
			if found, err := isFound(name); found || err != nil {
				return err
			}
		}
		if j.names.Load() == names {
			return j.newUnlinkError()
		}
	}
}

// checkLink fails unless the next Open would find the file.
func (j *journalFile) checkLink() error {
	return j.findName(func(name string) (bool, error) { return j.file.IsLinkedAt(j.directory.getPath(name)) })
}

// readFromDevice returns errJournalChanged unless the file still has its header.
func (j *journalFile) readFromDevice() (*journalContent, error) {
	if err := j.checkLink(); err != nil {
		return nil, err
	}
	var data []byte
	err := j.findName(func(name string) (bool, error) {
		file, err := j.directory.openUncached(name)
		if err == nil {
			defer file.Close()
			data, err = readWholeFile(file, maxJournalFileSize)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		return true, err
	})
	if err != nil {
		return nil, err
	}
	content, err := decodeJournal(data)
	if err != nil || content.salt != j.salt {
		return nil, j.newOverwriteError()
	}
	return content, nil
}

func (j *journalFile) newOverwriteError() error {
	return fmt.Errorf("%w: %s was overwritten, truncated or damaged", errJournalChanged, j.directory.getPath(j.getName()))
}

// markCopied leaves an empty second journal, which gives this one the finding JournalCopied until ReleaseJournal.
func (j *journalFile) markCopied() error {
	file, err := j.directory.createDurableFile(formatJournalName(rand.Uint64()))
	if err != nil {
		return err
	}
	return file.Close()
}

// checkFrames returns errJournalChanged unless content leads from the checkpoint of current to version.
func (j *journalFile) checkFrames(content *journalContent, current *manifest, version logVersion) error {
	if _, isComplete := content.listFrames(current.logVersion, version); !isComplete {
		return j.newOverwriteError()
	}
	return nil
}

// removeOtherJournals durably deletes every journal but this one. No rename may run.
func (j *journalFile) removeOtherJournals() error {
	names, err := j.directory.listJournalNames()
	if err != nil {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == j.getName() })
	return j.removeFiles(append(names, temporaryJournalName))
}

func (j *journalFile) removeFiles(names []string) error {
	if err := j.directory.removeFiles(names); err != nil {
		return err
	}
	return j.directory.fs.SyncDirectory(j.directory.path)
}
