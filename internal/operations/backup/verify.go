package backup

import (
	"context"
	"fmt"
	"path/filepath"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const progressInterval = 3 * time.Second

// Report is the result of Verify.
type Report struct {
	IsValid bool `json:"valid"`
	// Backup is nil if the directory has no intact output of a Writer.
	Backup *Summary `json:"backup,omitempty"`
	// NestedBackups lists the intact backups below the directory, each after those that contain it.
	NestedBackups []*Summary `json:"nestedBackups,omitempty"`
	// Snapshots lists the intact stores.
	Snapshots []Snapshot `json:"snapshots"`
	Problems  []string   `json:"problems"`
}

// Summary describes a backup.
type Summary struct {
	Directory          string       `json:"directory"`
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

// Verify checks each backup and each store in or below directory. It changes no file, and starts and contacts no node.
// It fails if there is neither.
func Verify(ctx context.Context, directory string, reportProgress func(format string, arguments ...any)) (*Report, error) {
	directory = filepath.Clean(directory)
	found, err := findCopies(directory)
	if err != nil {
		return nil, err
	}
	if len(found.backupPaths)+len(found.storePaths) == 0 {
		return nil, fmt.Errorf("%s %w, and it has no copy of a node's data/", directory, ErrNoBackup)
	}
	report, storePaths := &Report{Snapshots: []Snapshot{}, Problems: []string{}}, found.storePaths
	for _, path := range found.danglingLinks {
		report.addProblem("%s is a symbolic link whose target is missing", path)
	}
	for _, path := range found.backupPaths {
		backup, err := Read(ctx, path, reportProgress)
		if err != nil {
			report.addProblem("%v", err)
		} else if summary := report.summarizeBackup(backup); path == directory {
			report.Backup = summary
		} else {
			report.NestedBackups = append(report.NestedBackups, summary)
		}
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

func (r *Report) addProblem(format string, arguments ...any) {
	r.Problems = append(r.Problems, fmt.Sprintf(format, arguments...))
}

// ListBackups returns Backup, unless it is nil, and NestedBackups.
func (r *Report) ListBackups() []*Summary {
	if r.Backup == nil {
		return r.NestedBackups
	}
	return append([]*Summary{r.Backup}, r.NestedBackups...)
}

// summarizeBackup adds the problems of b to r.
func (r *Report) summarizeBackup(b *Backup) *Summary {
	manifest := b.manifest
	result := &Summary{Directory: b.directory, Mesh: manifest.Mesh, GenesisHash: manifest.GenesisHash, CurrentAt: manifest.CurrentAt, AddressBookVersion: b.book.Version, NodeCount: len(b.listAddresses())}
	for index, history := range b.histories {
		state, path := history.State, filepath.Join(b.directory, manifest.Logs[index].Name)
		summary := LogSummary{
			LogFile: manifest.Logs[index], CommitteeCount: len(state.Epochs.ListCommittees()), EpochCount: state.Epochs.CountRegisteredEpochs(),
			ProofCount: len(state.Signers.ListEvidence()), RevocationCount: len(state.Identities.ListRevoked()),
		}
		summary.RevocationCount += history.CountRevokedIDs()
		for _, event := range history.Events {
			if event.Kind == registryexport.EventForgedUpdate {
				r.addProblem("%s: entry %d: %s", path, event.RegistrySize-1, event.Message)
			}
		}
		if lost := registryexport.ListLostRestrictions(state, b.getCurrentHistory().State); len(lost) > 0 {
			r.addProblem("the mesh's current log lacks %d facts of %s (%s), so signers or identities may count that must not; run `qcmesh backup import`",
				len(lost), path, lost[0])
		}
		result.Logs = append(result.Logs, summary)
	}
	r.Problems = append(r.Problems, b.listLostNodeRevocations(b.book)...)
	return result
}

// checkOwner compares the owner of snapshot with the name of its node directory, and with the backup that contains it or else the earlier snapshots.
func (r *Report) checkOwner(snapshot Snapshot) error {
	if snapshot.Node == "" {
		return nil
	}
	if expected, err := topology.ParseNodeID(filepath.Base(filepath.Dir(snapshot.Path))); err == nil && expected.String() != snapshot.Node {
		return fmt.Errorf("the store belongs to %s, expected %s", snapshot.Node, expected)
	}
	others := r.Snapshots
	for _, backup := range r.ListBackups() {
		if relative, err := filepath.Rel(backup.Directory, snapshot.Path); err == nil && filepath.IsLocal(relative) {
			others = []Snapshot{{Path: filepath.Join(backup.Directory, manifestName), GenesisHash: backup.GenesisHash}}
		}
	}
	for _, other := range others {
		if other.GenesisHash != (Hash{}) && other.GenesisHash != snapshot.GenesisHash {
			return fmt.Errorf("the store belongs to another mesh than %s: it has the genesis hash %x, expected %x", other.Path, snapshot.GenesisHash[:8], other.GenesisHash[:8])
		}
	}
	return nil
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
