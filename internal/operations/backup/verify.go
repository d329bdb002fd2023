package backup

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const (
	progressInterval  = 3 * time.Second
	dataDirectoryName = "data"
)

// Report is the result of Verify.
type Report struct {
	IsValid bool `json:"valid"`
	// Backup is nil if the directory has no intact output of a Writer.
	Backup *Summary `json:"backup,omitempty"`
	// Snapshots lists the intact stores.
	Snapshots []Snapshot `json:"snapshots"`
	Problems  []string   `json:"problems"`
}

// Summary describes a backup.
type Summary struct {
	Mesh               string       `json:"mesh"`
	GenesisHash        Hash         `json:"genesisHash"`
	CurrentAt          time.Time    `json:"currentAt"`
	AddressBookVersion uint64       `json:"addressBookVersion,string"`
	NodeCount          int          `json:"nodeCount"`
	Logs               []LogSummary `json:"logs"`
}

// LogSummary describes one log of a backup.
type LogSummary struct {
	LogFile
	CommitteeCount int    `json:"committeeCount"`
	EpochCount     uint32 `json:"epochCount"`
	ProofCount     int    `json:"proofCount"`
	// RevocationCount counts the IDs in revoke lines, and the revoked identities.
	RevocationCount int `json:"revocationCount"`
}

// Snapshot describes a copy of a node's data directory.
type Snapshot struct {
	Path string `json:"path"`
	// Node and GenesisHash are empty if the store names no owner, as before its first start.
	Node        string `json:"node,omitempty"`
	GenesisHash Hash   `json:"genesisHash,omitzero"`
	// RecordCount includes the node's own state, and replaced versions.
	RecordCount int `json:"recordCount"`
}

// Verify checks the backup in directory, and each store in or below it. It changes no file, and starts and contacts no node.
// It fails if there is neither.
func Verify(ctx context.Context, directory string, reportProgress func(format string, arguments ...any)) (*Report, error) {
	storePaths, err := findStores(directory)
	if err != nil {
		return nil, err
	}
	report := &Report{Snapshots: []Snapshot{}, Problems: []string{}}
	switch backup, err := Read(ctx, directory, reportProgress); {
	case err == nil:
		report.addBackup(backup)
	case !errors.Is(err, ErrNoBackup) || hasLogFile(directory):
		report.addProblem("%v", err)
	case len(storePaths) == 0:
		return nil, fmt.Errorf("%w, and it has no copy of a node's data/", err)
	}
	progress := time.Tick(progressInterval)
	for index, path := range storePaths {
		snapshot, err := verifySnapshot(ctx, path, func(recordCount int) {
			select {
			case <-progress:
				reportProgress("Checked %d records of snapshot %d of %d.", recordCount, index+1, len(storePaths))
			default:
			}
		})
		if err == nil {
			err = report.checkOwner(snapshot)
		}
		if err != nil {
			report.addProblem("%s: %v", path, err)
		} else {
			report.Snapshots = append(report.Snapshots, snapshot)
		}
	}
	report.IsValid = len(report.Problems) == 0
	return report, context.Cause(ctx)
}

func hasLogFile(directory string) bool {
	entries, _ := os.ReadDir(directory) // findStores has read it.
	for _, entry := range entries {
		if isLogName(entry.Name()) {
			return true
		}
	}
	return false
}

func (r *Report) addProblem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

func (r *Report) addBackup(b *Backup) {
	manifest := b.manifest
	r.Backup = &Summary{Mesh: manifest.Mesh, GenesisHash: manifest.GenesisHash, CurrentAt: manifest.CurrentAt, AddressBookVersion: b.book.Version, NodeCount: len(b.listAddresses())}
	for index, history := range b.histories {
		state := history.State
		summary := LogSummary{
			LogFile: manifest.Logs[index], CommitteeCount: len(state.Epochs.ListCommittees()), EpochCount: state.Epochs.CountRegisteredEpochs(),
			ProofCount: len(state.Signers.ListEvidence()), RevocationCount: len(state.Identities.ListRevoked()),
		}
		summary.RevocationCount += history.CountRevokedIDs()
		for _, event := range history.Events {
			if event.Kind == registryexport.EventForgedUpdate {
				r.addProblem("%s: entry %d: %s", summary.Name, event.RegistrySize-1, event.Message)
			}
		}
		if lost := registryexport.ListLostRestrictions(state, b.getCurrentHistory().State); len(lost) > 0 {
			r.addProblem("the mesh's current log lacks %d facts of %s (%s), so signers or identities may count that must not; run `qcmesh backup import`",
				len(lost), summary.Name, lost[0])
		}
		r.Backup.Logs = append(r.Backup.Logs, summary)
	}
}

// checkOwner compares the owner of snapshot with the name of its node directory, and with the backup or the earlier snapshots.
func (r *Report) checkOwner(snapshot Snapshot) error {
	if snapshot.Node == "" {
		return nil
	}
	if expected, err := topology.ParseNodeID(filepath.Base(filepath.Dir(snapshot.Path))); err == nil && expected.String() != snapshot.Node {
		return fmt.Errorf("the store belongs to %s, expected %s", snapshot.Node, expected)
	}
	others := r.Snapshots
	if r.Backup != nil {
		others = []Snapshot{{Path: manifestName, GenesisHash: r.Backup.GenesisHash}}
	}
	for _, other := range others {
		if other.GenesisHash != (Hash{}) && other.GenesisHash != snapshot.GenesisHash {
			return fmt.Errorf("the store belongs to another mesh than %s: it has the genesis hash %x, expected %x", other.Path, snapshot.GenesisHash[:8], other.GenesisHash[:8])
		}
	}
	return nil
}

// findStores returns directory if it has a store, and otherwise the stores below it. It
// includes a node's data directory that has none, because that copy has failed.
func findStores(directory string) (paths []string, err error) {
	// The separator makes the walk follow a link at its root.
	err = filepath.WalkDir(directory+string(filepath.Separator), func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.Name() == "lost+found" {
			return fs.SkipDir
		}
		if info, err := os.Stat(path); entry.Type().IsRegular() || err == nil && !info.IsDir() {
			return nil
		}
		path = filepath.Clean(path)
		_, nodeErr := topology.ParseNodeID(filepath.Base(filepath.Dir(path)))
		isStore, err := storage.HasStoreFiles(path)
		if !isStore && (nodeErr != nil || entry.Name() != dataDirectoryName) {
			if errors.Is(err, fs.ErrNotExist) { // A dangling link, or a Writer's temporary file.
				return nil
			}
			return err
		}
		if paths = append(paths, path); entry.IsDir() {
			return fs.SkipDir
		}
		return nil
	})
	return paths, err
}

func verifySnapshot(ctx context.Context, path string, reportCount func(recordCount int)) (Snapshot, error) {
	const recordsPerCheck = 4096
	snapshot := Snapshot{Path: path}
	err := storage.VerifySnapshot(path, func(key storage.Key, value []byte) error {
		if identity, isIdentity := host.DecodeIdentity(key, value); isIdentity {
			snapshot.Node, snapshot.GenesisHash = identity.Node.String(), identity.GenesisHash
		}
		if snapshot.RecordCount++; snapshot.RecordCount%recordsPerCheck != 1 {
			return nil
		}
		reportCount(snapshot.RecordCount)
		return context.Cause(ctx)
	})
	return snapshot, err
}
