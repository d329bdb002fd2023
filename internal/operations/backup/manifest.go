// Package backup keeps a copy of what a restore cannot get from empty disks: the registry log, with its proofs and
// revocations, and the address book. It checks such a copy, imports it into an admin directory, and builds
// a rehearsal from it. A backup has no private key and no decision record.
//
//	backup.json       the manifest, which is replaced atomically after the files that it lists are durable
//	registry-N.jsonl  a registry log, in the format of package registryexport
//	address-book.bin  the newest authority-signed address book
//
// A log file only grows: new entries overwrite its last line, the checkpoint, and a new one follows them. The manifest
// has the size without that line, so a crash or a concurrent copy leaves a valid backup. If the mesh's log
// continues no file, as after a rollback, it gets a new one, and the earlier files stay listed.
package backup

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/tidwall/gjson"

	"github.com/wilhaven/qcmesh/internal/base/atomicfile"
	"github.com/wilhaven/qcmesh/internal/base/jsonfile"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
)

const (
	formatVersion = 1
	manifestName  = "backup.json"
	logNameFormat = "registry-%d.jsonl"
)

// ErrNoBackup reports a directory without a manifest.
var ErrNoBackup = errors.New("is not the output of `qcmesh backup create`, because it has no " + manifestName)

// Hash is a SHA-256 digest. Its text is hexadecimal.
type Hash [32]byte

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	if expected := hex.EncodedLen(len(h)); len(text) != expected {
		return fmt.Errorf("the hash has %d characters, expected %d", len(text), expected)
	}
	_, err := hex.Decode(h[:], text)
	return err
}

// Manifest is backup.json.
type Manifest struct {
	Version     int    `json:"backupVersion"`
	Mesh        string `json:"mesh"`
	GenesisHash Hash   `json:"genesisHash"`
	// CurrentAt is a time at which the mesh's log had no entry that the last of Logs lacks, and its address book no confirmed change that the saved one lacks.
	CurrentAt time.Time `json:"currentAt"`
	// Logs ends with the mesh's current log.
	Logs []LogFile `json:"logs"`
}

// LogFile describes the durable part of a log's file.
type LogFile struct {
	Name      string `json:"file"`
	ByteCount int64  `json:"byteCount"`
	Size      uint64 `json:"size,string"`
	HeadHash  Hash   `json:"headHash"`
}

func (f LogFile) getPrefix(directory string) registryexport.Prefix {
	return registryexport.Prefix{Path: filepath.Join(directory, f.Name), ByteCount: f.ByteCount, Checkpoint: registry.Checkpoint{Size: f.Size, Head: f.HeadHash}}
}

func isLogName(name string) bool {
	var number uint
	_, err := fmt.Sscanf(name, logNameFormat, &number)
	return err == nil && fmt.Sprintf(logNameFormat, number) == name
}

func hashGenesis(genesis registry.Genesis) Hash { return registry.NewState(genesis).Checkpoint().Head }

// checkGenesis fails unless genesis, which is that of source, is the backup's.
func (m *Manifest) checkGenesis(source string, genesis registry.Genesis) error {
	if actual := hashGenesis(genesis); actual != m.GenesisHash || genesis.Anchor.Mesh != m.Mesh {
		return fmt.Errorf("the backup is of another mesh: it has %q with the genesis hash %x, and %s has %q with %x",
			m.Mesh, m.GenesisHash[:8], source, genesis.Anchor.Mesh, actual[:8])
	}
	return nil
}

func readManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestName)
	content, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s %w", directory, ErrNoBackup)
	} else if err != nil {
		return nil, err
	}
	// A later version may have fields that this one would report as unknown.
	if version := gjson.GetBytes(content, "backupVersion"); version.Exists() && version.Int() != formatVersion {
		return nil, fmt.Errorf("%s: backupVersion is %d, but this release reads only version %d", path, version.Int(), formatVersion)
	}
	manifest := new(Manifest)
	if err := jsonfile.Read(path, manifest); err != nil {
		return nil, err
	}
	if manifest.Version != formatVersion || len(manifest.Logs) == 0 {
		return nil, fmt.Errorf("%s lacks backupVersion or logs", path)
	}
	for index, log := range manifest.Logs {
		if !isLogName(log.Name) {
			return nil, fmt.Errorf("%s: logs[%d].file is %.100q, expected registry-N.jsonl", path, index, log.Name)
		}
	}
	return manifest, nil
}

func (m *Manifest) write(directory string) error {
	content, err := json.MarshalIndent(m, "", "  ")
	if err != nil {
		return err
	}
	return atomicfile.WriteDurably(filepath.Join(directory, manifestName), append(content, '\n'))
}
