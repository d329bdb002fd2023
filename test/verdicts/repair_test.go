package verdicts

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/storage"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

// zeroRuns overwrites the index files in directory, and keeps their sizes.
func zeroRuns(directory string) error {
	paths, err := filepath.Glob(filepath.Join(directory, "*.run"))
	for _, path := range paths {
		content, readErr := os.ReadFile(path)
		err = errors.Join(err, readErr, overwriteFile(path, make([]byte, len(content))))
	}
	return err
}

// overwriteFile never truncates the file, which a running node would notice without a read.
func overwriteFile(path string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

func TestRunningNodeRepairsADamagedFile(t *testing.T) {
	t.Parallel()
	for fileKind, expectedSalvageCount := range map[string]int{"segment": 2, "run": 1} {
		t.Run(fileKind, func(t *testing.T) {
			t.Parallel()
			mesh := startMesh(t, 5)
			committee, dataDirectory := mesh.RegisterCommittee("eur"), config.GetDataDirectory(mesh.Directory, 2)
			accepted := meshtest.SignFirst(committee, 2)
			mesh.requireDecision(2, accepted, certificate.ReasonQuorumMet, 7)
			// The salvage that this marker causes indexes the record, and leaves no copy in memory.
			mesh.GetProcess(2).Stop()
			meshtest.RequireNoError(t, os.WriteFile(filepath.Join(dataDirectory, "CORRUPT"), nil, 0o600))
			mesh.StartNodes(2)

			if fileKind == "run" {
				meshtest.RequireNoError(t, zeroRuns(dataDirectory))
			} else {
				meshtest.RequireNoError(t, corruptSignature(dataDirectory, accepted.Signatures[5].Signature))
			}
			result := mesh.RequireConflictRefused(committee, 2)
			meshtest.RequireEqual(t, "possiblyAcceptedDigests", result.PossiblyAcceptedDigests, []certificate.Digest{accepted.HeadDigest})
			readLog := func() []byte {
				content, err := os.ReadFile(mesh.GetProcess(2).LogPath)
				meshtest.RequireNoError(t, err)
				return content
			}
			meshtest.WaitUntil(t, func() error {
				if !bytes.Contains(readLog(), []byte(storage.ErrCorrupt.Error())) {
					return errors.New("node-2 has not found the damage")
				}
				return nil
			})
			mesh.waitForStatus(2, true, "")
			meshtest.RequireEqual(t, "salvage count", bytes.Count(readLog(), []byte("was corrupt")), expectedSalvageCount)

			// Peers would hide a record that node-2 lacks.
			mesh.GetProcess(2).Stop()
			markers, _ := filepath.Glob(filepath.Join(dataDirectory, "*CORRUPT"))
			meshtest.RequireEqual(t, "marker count", len(markers), 0)
			store, err := storage.Open(dataDirectory, storage.Options{})
			meshtest.RequireNoError(t, err)
			value, err := store.GetCopy(storage.Key{Space: 0, Round: 2})
			meshtest.RequireEqual(t, "origin", store.GetOrigin(), storage.OriginFormatted)
			meshtest.RequireNoError(t, errors.Join(err, store.Close()))
			meshtest.RequireEqual(t, "node-2 has the signature", bytes.Contains(value, accepted.Signatures[5].Signature[:]), true)
		})
	}
}
