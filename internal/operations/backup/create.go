package backup

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/fileowner"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	lockName = ".lock"
	// abandonedBookFormat names an address book that the mesh has not continued, by the start of its hash.
	abandonedBookFormat  = "address-book-%.8x.bin"
	abandonedBookPattern = "address-book-*.bin"
	// refreshInterval is how often Follow advances Manifest.CurrentAt while the log does not change.
	refreshInterval = 10 * time.Second
)

// Progress describes a backup after a durable change.
type Progress struct {
	Directory          string    `json:"directory"`
	Mesh               string    `json:"mesh"`
	CurrentAt          time.Time `json:"currentAt"`
	Log                LogFile   `json:"log"`
	AddressBookVersion uint64    `json:"addressBookVersion,string"`
}

// Writer creates or extends the backup in one directory, which it locks.
type Writer struct {
	directory      string
	lock           *flock.Flock
	reportProgress func(format string, arguments ...any)
	// manifest is nil until the backup is complete. From then on, genesis does not change.
	manifest atomic.Pointer[Manifest]
	genesis  registry.Genesis
	// book is nil until one is saved.
	book atomic.Pointer[savedBook]
	// bookCurrentAt is a time at which the mesh had confirmed no address book change that book lacks.
	bookCurrentAt atomic.Pointer[time.Time]
	// checkedFiles has the metadata of each log file when it was last read or written. It belongs to the caller of saveLog.
	checkedFiles map[string]fs.FileInfo
}

type savedBook struct {
	*topology.AddressBook
	signed authority.Signed
}

// OpenWriter fails unless directory is missing, empty or has an intact backup.
func OpenWriter(directory string, reportProgress func(format string, arguments ...any)) (*Writer, error) {
	if err := checkTarget(directory); err != nil {
		return nil, err
	}
	if err := atomicfile.MakeDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	w := &Writer{directory: directory, lock: fileowner.NewLock(filepath.Join(directory, lockName)), reportProgress: reportProgress, checkedFiles: map[string]fs.FileInfo{}}
	if isLocked, err := w.lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("another `qcmesh backup create` is writing to %s", directory)
	}
	if err := w.loadBackup(); err != nil && !errors.Is(err, ErrNoBackup) {
		return nil, errors.Join(adviseNewBackup(err), w.Close())
	}
	return w, nil
}

func adviseNewBackup(err error) error {
	return fmt.Errorf("%w; keep this backup, and create one in a new directory", err)
}

// Close releases the directory.
func (w *Writer) Close() error { return w.lock.Close() }

// checkTarget allows, without a manifest, only what a file system or an interrupted first run leaves.
func checkTarget(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) || atomicfile.IsPresent(filepath.Join(directory, manifestName)) {
		return nil
	}
	for _, entry := range entries {
		if name := entry.Name(); !strings.HasPrefix(name, ".") && name != "lost+found" && name != config.AddressBookFile && !isLogName(name) {
			return fmt.Errorf("%s has %q and no backup, expected a new or empty directory", directory, name)
		}
	}
	return err
}

func (w *Writer) loadBackup() error {
	manifest, err := readManifest(w.directory)
	if err != nil {
		return err
	}
	for _, log := range manifest.Logs {
		if w.genesis, err = w.readFile(log); err != nil {
			return err
		}
		if err := manifest.checkGenesis(log.Name, w.genesis); err != nil {
			return err
		}
		// A crash during an append has left a torn end.
		if _, err := w.extendFile(log, func(*registryexport.Writer) error { return nil }); err != nil {
			return err
		}
	}
	w.manifest.Store(manifest)
	w.bookCurrentAt.Store(&manifest.CurrentAt)
	return w.loadAddressBook()
}

// readFile checks the hash chain of log.
func (w *Writer) readFile(log LogFile) (genesis registry.Genesis, err error) {
	prefix := log.getPrefix(w.directory)
	info, err := os.Stat(prefix.Path)
	if err != nil {
		return genesis, err
	}
	if genesis, err = prefix.ReadEntries(func([]byte) error { return nil }); err == nil {
		w.checkedFiles[log.Name] = info
	}
	return genesis, err
}

// checkFile reads log again if another program may have changed its file.
func (w *Writer) checkFile(log LogFile) error {
	info, err := os.Stat(log.getPrefix(w.directory).Path)
	if checked := w.checkedFiles[log.Name]; err == nil && os.SameFile(info, checked) && info.Size() == checked.Size() && info.ModTime().Equal(checked.ModTime()) {
		return nil
	}
	if _, err := w.readFile(log); err != nil {
		return adviseNewBackup(err)
	}
	return nil
}

func (w *Writer) loadAddressBook() error {
	signed, book, err := readAddressBook(filepath.Join(w.directory, config.AddressBookFile), w.genesis)
	if err == nil {
		w.book.Store(&savedBook{book, signed})
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Update returns once the backup durably has every log entry that was chosen before the call, and every confirmed address book change.
func (w *Writer) Update(ctx context.Context, exporter *Exporter) (Progress, error) {
	if _, err := w.saveLog(ctx, exporter, 0); err != nil {
		return Progress{}, err
	}
	if _, err := w.saveAddressBook(ctx, exporter); err != nil {
		return Progress{}, err
	}
	_, err := w.saveLog(ctx, exporter, 0) // CurrentAt advances only once the address book is saved.
	return w.getProgress(), err
}

// Follow keeps the backup current until ctx ends or a file cannot be written. It calls report, possibly
// concurrently, once the log is current and after each change.
func (w *Writer) Follow(ctx context.Context, meshDirectory string, options meshclient.Options, report func(Progress) error) error {
	// A node's key can be revoked while the registry group is not ready, so the address book does not wait for the log.
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error {
		isReported := false
		return PollExporter(ctx, meshDirectory, options, func(ctx context.Context, exporter *Exporter) error {
			isChanged, err := w.saveLog(ctx, exporter, refreshInterval)
			if err != nil || isReported && !isChanged {
				return err
			}
			isReported = true
			return report(w.getProgress())
		})
	})
	tasks.Go(func() error {
		return PollExporter(ctx, meshDirectory, options, func(ctx context.Context, exporter *Exporter) error {
			if w.manifest.Load() == nil {
				return nil // saveLog gets the first book.
			}
			if isChanged, err := w.saveAddressBook(ctx, exporter); err != nil || !isChanged {
				return err
			}
			return report(w.getProgress())
		})
	})
	return tasks.Wait()
}

func (w *Writer) getProgress() Progress {
	manifest := w.manifest.Load()
	return Progress{Directory: w.directory, Mesh: manifest.Mesh, CurrentAt: manifest.CurrentAt, Log: manifest.Logs[len(manifest.Logs)-1], AddressBookVersion: w.getBook().Version}
}

func (w *Writer) getBook() *savedBook {
	return cmp.Or(w.book.Load(), &savedBook{AddressBook: new(topology.AddressBook)})
}

// saveAddressBook also repairs the file of the saved book.
func (w *Writer) saveAddressBook(ctx context.Context, exporter *Exporter) (isChanged bool, err error) {
	startTime := time.Now().UTC()
	saved := w.getBook()
	newest, err := exporter.FetchAddressBook(ctx, w.genesis.Anchor, saved.signed, saved.Version)
	if err != nil {
		return false, err
	}
	if newest != nil {
		book, err := topology.OpenAddressBook(w.genesis.Anchor, nil, newest)
		if err != nil {
			return false, err
		}
		if isChanged, err = w.adoptAddressBook(ctx, exporter, book, newest); err != nil {
			return false, err
		}
	}
	path, signed := filepath.Join(w.directory, config.AddressBookFile), w.getBook().signed
	if content, _ := os.ReadFile(path); !bytes.Equal(content, signed) {
		w.reportProgress("warning: %s is missing or was changed; writing it again", path)
		if err := atomicfile.WriteDurably(path, signed); err != nil {
			return false, err
		}
	}
	w.bookCurrentAt.Store(&startTime)
	return isChanged, nil
}

// adoptAddressBook compares contents, because a mesh that was rolled back together with its admin directory reuses versions.
func (w *Writer) adoptAddressBook(ctx context.Context, exporter *Exporter, book *topology.AddressBook, signed authority.Signed) (isChanged bool, err error) {
	switch saved := w.getBook(); {
	case book.Version <= saved.Version && saved.Includes(book) && !hasContinuedWithout(ctx, exporter.observer, exporter.owners, saved.Version):
		return false, nil // The owners that have answered lag, or wait for a restore, whose import needs the saved book.
	case book.Version <= saved.Version || topology.IsSameGeneration(book.Version, saved.Version) && !book.Includes(saved.AddressBook):
		name := fmt.Sprintf(abandonedBookFormat, sha256.Sum256(saved.signed))
		if err := atomicfile.WriteDurably(filepath.Join(w.directory, name), saved.signed); err != nil {
			return false, err
		}
		w.reportProgress("warning: the mesh's address book does not continue version %d, so the mesh was rolled back; the backup keeps that one in %s%s",
			saved.Version, name, describeLostRevocations(book, saved.AddressBook))
	}
	if err := atomicfile.WriteDurably(filepath.Join(w.directory, config.AddressBookFile), signed); err != nil {
		return false, err
	}
	w.book.Store(&savedBook{book, signed})
	return true, nil
}

// hasContinuedWithout reports whether the registry group's owners have a ready majority, and none of those that answer has the address book
// with version. A book of a later authority generation is never abandoned, because the mesh must not trust the replaced key again.
func hasContinuedWithout(ctx context.Context, o *meshclient.Observer, owners []topology.NodeID, version uint64) bool {
	statuses := o.FetchStatuses(ctx, owners)
	return len(meshclient.ListReady(statuses)) >= topology.Layout{Replicas: len(owners)}.Majority() && !slices.ContainsFunc(statuses, func(status meshclient.StatusReply) bool {
		return status.Err == nil && (status.Response.AddressBookVersion >= version || !topology.IsSameGeneration(status.Response.AddressBookVersion, version))
	})
}

// describeLostRevocations returns the end of a sentence about abandoned, or "" if current has all of its revocations.
func describeLostRevocations(current, abandoned *topology.AddressBook) string {
	nodes := slices.DeleteFunc(current.ListMissingRevocations(abandoned), func(node topology.NodeID) bool {
		return !current.Has(node) || current.Find(node).IsRetired() || abandoned.Find(node).IsRetired()
	})
	if len(nodes) == 0 {
		return ""
	}
	return fmt.Sprintf("; keys that it revokes for %v are valid again, so run `qcmesh topology replace` for each", nodes)
}

// saveLog makes the mesh's log the last of the manifest. If that changes nothing else, it advances CurrentAt only beyond maxAge.
func (w *Writer) saveLog(ctx context.Context, exporter *Exporter, maxAge time.Duration) (isChanged bool, err error) {
	startTime, previous := time.Now().UTC(), w.manifest.Load()
	var logs []LogFile
	if previous != nil {
		logs = slices.Clone(previous.Logs)
	}
	current, index, err := w.extendAnyLog(ctx, exporter, logs)
	if err == nil && index < 0 {
		current, err = w.addLog(ctx, exporter)
	}
	if err != nil {
		return false, err
	}
	isChanged = previous == nil || current != logs[len(logs)-1]
	currentAt := slices.MinFunc([]time.Time{startTime, *w.bookCurrentAt.Load()}, time.Time.Compare)
	if !isChanged && currentAt.Sub(previous.CurrentAt).Abs() < maxAge {
		return false, nil
	}
	if index != len(logs)-1 && previous != nil {
		w.reportProgress("warning: the mesh's registry log does not continue %s, so the mesh was rolled back or restored; the backup keeps that file, and continues in %s",
			logs[len(logs)-1].Name, current.Name)
	}
	if index >= 0 {
		logs = slices.Delete(logs, index, index+1)
	}
	next := &Manifest{Version: formatVersion, Mesh: w.genesis.Anchor.Mesh, GenesisHash: hashGenesis(w.genesis), CurrentAt: currentAt, Logs: append(logs, current)}
	for _, log := range next.Logs {
		if err := w.checkFile(log); err != nil {
			return false, err
		}
	}
	if err := next.write(w.directory); err != nil {
		return false, err
	}
	w.manifest.Store(next)
	return isChanged, nil
}

// fetchPage fails if the mesh is not the backup's. Before the first backup it sets w.genesis.
func (w *Writer) fetchPage(ctx context.Context, exporter *Exporter, startIndex uint64) (*qcmeshv1.ExportRegistryResponse, error) {
	page, err := exporter.FetchPage(ctx, startIndex)
	if err != nil {
		return nil, err
	}
	genesis, err := registryexport.ConvertGenesis(page.Genesis)
	if err != nil {
		return nil, err
	}
	if manifest := w.manifest.Load(); manifest != nil {
		return page, manifest.checkGenesis("the running mesh", genesis)
	}
	w.genesis = genesis
	return page, nil
}

// extendAnyLog extends the last of logs that the mesh's log continues, and returns its index, or -1.
func (w *Writer) extendAnyLog(ctx context.Context, exporter *Exporter, logs []LogFile) (extended LogFile, index int, err error) {
	for index, log := range slices.Backward(logs) {
		page, err := w.fetchPage(ctx, exporter, log.Size)
		if err != nil || slices.Equal(page.Checkpoint.GetHeadHash(), log.HeadHash[:]) {
			return log, index, err
		}
		extended, err := w.extendFile(log, func(writer *registryexport.Writer) error { return exporter.CopyEntries(ctx, page, writer, func() {}) })
		if !errors.Is(err, ErrLogChanged) {
			return extended, index, err
		}
	}
	return LogFile{}, -1, nil
}

// extendFile durably replaces what follows the entries of log with those of writeEntries, or with none if that fails.
func (w *Writer) extendFile(log LogFile, writeEntries func(*registryexport.Writer) error) (LogFile, error) {
	if err := w.checkFile(log); err != nil {
		return log, err
	}
	prefix := log.getPrefix(w.directory)
	file, err := fileowner.OpenFile(prefix.Path, os.O_WRONLY, 0o600)
	if err != nil {
		return log, err
	}
	defer file.Close()
	appendEntries := func(writeEntries func(*registryexport.Writer) error) (LogFile, error) {
		if _, err := file.Seek(log.ByteCount, io.SeekStart); err != nil {
			return log, err
		}
		writer := registryexport.ResumeWriter(file, prefix.Checkpoint)
		if err := writeEntries(writer); err != nil {
			return log, err
		}
		return w.finishFile(log.Name, file, writer)
	}
	extended, err := appendEntries(writeEntries)
	if err != nil {
		if _, undoErr := appendEntries(func(*registryexport.Writer) error { return nil }); undoErr != nil {
			return log, undoErr
		}
	}
	return extended, err
}

// finishFile ends file with the checkpoint of writer, and syncs it.
func (w *Writer) finishFile(name string, file *os.File, writer *registryexport.Writer) (LogFile, error) {
	byteCount, err := file.Seek(0, io.SeekCurrent)
	if err != nil {
		return LogFile{}, err
	}
	if err := errors.Join(file.Truncate(byteCount), writer.WriteCheckpoint()); err != nil {
		return LogFile{}, err
	}
	if w.checkedFiles[name], err = file.Stat(); err != nil {
		return LogFile{}, err
	}
	return LogFile{Name: name, ByteCount: byteCount, Size: writer.Checkpoint.Size, HeadHash: writer.Checkpoint.Head}, file.Sync()
}

// addLog writes the whole log to a new file. It replaces no file, not even one that the manifest does not list.
func (w *Writer) addLog(ctx context.Context, exporter *Exporter) (LogFile, error) {
	page, err := w.fetchPage(ctx, exporter, 0)
	if err != nil {
		return LogFile{}, err
	}
	if w.manifest.Load() == nil {
		if err := w.loadAddressBook(); err != nil {
			return LogFile{}, err
		}
		if _, err := w.saveAddressBook(ctx, exporter); err != nil {
			return LogFile{}, err
		}
	}
	name := fmt.Sprintf(logNameFormat, 1)
	for number := 2; atomicfile.IsPresent(filepath.Join(w.directory, name)); number++ {
		name = fmt.Sprintf(logNameFormat, number)
	}
	file, err := atomicfile.NewPendingFile(filepath.Join(w.directory, name), 0o600)
	if err != nil {
		return LogFile{}, err
	}
	defer file.Cleanup() //nolint:errcheck // The manifest lists no temporary file.
	writer, err := registryexport.NewWriter(file, page.Genesis)
	if err != nil {
		return LogFile{}, err
	}
	if err := exporter.CopyEntries(ctx, page, writer, func() {}); err != nil {
		return LogFile{}, err
	}
	added, err := w.finishFile(name, file.File, writer)
	if err != nil {
		return LogFile{}, err
	}
	return added, errors.Join(file.CloseAtomicallyReplace(), atomicfile.SyncDirectory(w.directory))
}
