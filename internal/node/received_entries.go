package node

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/verifierstatus"
	"github.com/wilhaven/qcmesh/internal/protocol"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	saveRetryDelay = time.Second
	// receivedCompleteFile exists from when received-updates/ has the whole log until a write fails.
	receivedCompleteFile = "complete"
)

// receivedState belongs to the goroutine that copies the address book and, in the registry
// group, the log's entries out of the data directory. The event loop never waits for it.
type receivedState struct {
	bookVersion uint64
	// saved is the log prefix whose entries have files. It is nil until the directory has been read.
	saved *registry.Checkpoint
	// searchedRestoreID is that of the last findAbandonedUpdates.
	searchedRestoreID uint64
}

// startSavingReceived must precede the start of the event loop.
func (s *server) startSavingReceived(ctx context.Context) {
	changes := s.loop.SubscribeToRegistry()
	go func() {
		for hasFailed := false; ; {
			var retry <-chan time.Time
			err := errors.Join(s.saveLoggedEntries(ctx), s.saveAddressBook(ctx), s.findAbandonedUpdates(ctx))
			if err != nil {
				retry = time.After(saveRetryDelay)
			}
			isFileError := err != nil && ctx.Err() == nil && !errors.Is(err, host.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded)
			if isFileError && !hasFailed {
				s.logger.Error("cannot save the registry outside the data directory; retrying", "error", err)
			}
			hasFailed = isFileError
			select {
			case <-changes:
			case <-retry:
			case <-ctx.Done():
				return
			}
		}
	}()
}

// callWorkingLoop is callLoop that fails if the verifier has failed.
func callWorkingLoop[T any](ctx context.Context, s *server, start func(v *protocol.Verifier, done func(T, error))) (T, error) {
	return callLoop(ctx, s, func(v *protocol.Verifier, done func(T, error)) {
		if err := v.Err(); err != nil {
			done(*new(T), fmt.Errorf("%w: %w", host.ErrUnavailable, err))
			return
		}
		start(v, done)
	})
}

func (s *server) saveAddressBook(ctx context.Context) error {
	version := s.loop.GetAddressBook().Version
	if version <= max(s.received.bookVersion, s.config.AddressBook.Version) {
		return nil
	}
	response, err := s.GetAddressBook(ctx, nil)
	if err == nil {
		err = s.config.SaveLatestAddressBook(response.SignedAddressBook)
	}
	if err == nil {
		s.received.bookVersion = version
	}
	return err
}

// logPage is the entries that follow start, with what the state says about them.
type logPage struct {
	start     registry.Checkpoint
	entries   [][]byte
	updates   []registry.LoggedUpdate
	restoreID uint64
}

func (s *server) saveLoggedEntries(ctx context.Context) error {
	if s.config.GetGroup() != topology.RegistryGroup {
		return nil
	}
	directory := s.config.GetReceivedUpdatesDirectory()
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return err
	}
	completePath := filepath.Join(directory, receivedCompleteFile)
	isComplete := atomicfile.IsPresent(completePath)
	if !isComplete { // The directory may also have been deleted.
		s.received.saved = new(registry.Checkpoint)
	}
	for {
		page, err := s.readUnsavedEntries(ctx)
		if err != nil {
			return err
		}
		checkpoint := page.start
		for _, encoded := range page.entries {
			checkpoint = checkpoint.Extend(encoded)
			if err := saveEntry(directory, page, checkpoint, encoded); err != nil {
				return errors.Join(err, os.RemoveAll(completePath), atomicfile.SyncDirectory(directory))
			}
		}
		s.received.saved = &checkpoint
		if len(page.entries) == 0 {
			break
		}
	}
	if isComplete {
		return nil
	}
	return atomicfile.WriteDurably(completePath, nil)
}

// readUnsavedEntries starts again at the first entry if the log has been replaced.
func (s *server) readUnsavedEntries(ctx context.Context) (*logPage, error) {
	saved := s.received.saved
	var files []*qcmeshv1.Checkpoint
	if saved == nil {
		paths, err := s.findReceivedFiles()
		if err != nil {
			return nil, err
		}
		for name := range paths {
			if entry := parseEntryName(name); entry != nil {
				files = append(files, entry.Checkpoint)
			}
		}
	}
	return callWorkingLoop(ctx, s, func(v *protocol.Verifier, done func(*logPage, error)) {
		if v.Log.IsUnchecked() { // A restore would replay a rehearsal's entries from the files.
			done(nil, fmt.Errorf("%w: the registry log is unchecked", host.ErrUnavailable))
			return
		}
		state, size := v.Registry, uint64(0)
		if saved != nil && saved.Size <= state.Size() && state.CheckpointAt(saved.Size) == *saved {
			size = saved.Size
		}
		for _, file := range files {
			if file.Size > size && file.Size <= state.Size() && bytes.Equal(verifierstatus.ConvertCheckpoint(state.CheckpointAt(file.Size)).HeadHash, file.HeadHash) {
				size = file.Size - 1 // A crash may have left the last file partial.
			}
		}
		page := &logPage{start: state.CheckpointAt(size), updates: state.ListUpdates(), restoreID: state.Groups.GetHighestRestoreID()}
		v.Log.Entries.ReadEntries(size, logPageBytes, func(entries [][]byte, err error) {
			page.entries = entries
			done(page, err)
		})
	})
}

// saveEntry omits the updates that had no effect, which a restore must not replay.
func saveEntry(directory string, page *logPage, checkpoint registry.Checkpoint, encoded []byte) error {
	var entry registry.Entry
	if err := codec.Decode(encoded, &entry); err != nil {
		return err
	}
	logged := page.updates[sort.Search(len(page.updates), func(index int) bool { return page.updates[index].LogSize >= checkpoint.Size }):]
	entry.Markers, entry.Updates = nil, slices.DeleteFunc(entry.Updates, func(signed authority.Signed) bool {
		return !slices.Contains(logged, registry.LoggedUpdate{LogSize: checkpoint.Size, Hash: registry.HashUpdate(signed), IsValid: true})
	})
	if len(entry.Updates)+len(entry.Evidence) == 0 {
		return nil
	}
	return writeEntryFile(filepath.Join(directory, fmt.Sprintf(receivedEntryFormat, checkpoint.Size, checkpoint.Head, page.restoreID)), codec.Append(nil, &entry))
}

// writeEntryFile gives a new file its name before it waits for the disk, so that a kill meanwhile loses nothing.
func writeEntryFile(path string, content []byte) error {
	file, err := fileowner.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return atomicfile.WriteDurably(path, content)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close(), atomicfile.SyncDirectory(filepath.Dir(path)))
}
