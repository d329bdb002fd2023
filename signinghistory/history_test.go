package signinghistory

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

const testMesh = "local"

var (
	testKey                   = certificate.Key{Committee: "eur", Epoch: 1, Round: 7}
	north, south              = certificate.PublicKey{1}, certificate.PublicKey{2}
	firstDigest, secondDigest = certificate.Digest{3}, certificate.Digest{4}
)

// The content of format version 1 must never change.
const (
	versionOneName   = "4e6d486b4b039de9deec872a55dd6633e08603c950d359381277c4d85c6ee545"
	versionOneRecord = `local eur 1 7
AQAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA= AwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=
* AwAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=
e9c301dbebd6f6b650a0f199fe720403d6bb1e5629b3ad06f51ad90283674f18
`
)

const versionTwoIndex = `4
4e6d486b4b039de9 1
4e6d486b4b039de9 2
6f4a5611fee9bde8d71383e8467fb29081808c973ba5cab85ff4921324ffe0d7
`

func openHistory(t *testing.T, directory string) *History {
	t.Helper()
	history, err := Open(t.Context(), directory)
	require.NoError(t, err)
	return history
}

func requireErrorIs(t *testing.T, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

func isConflict(err error) bool {
	_, isConflict := errors.AsType[*ConflictError](err)
	return isConflict
}

func TestRecordRefusesOnlyASecondDigestOfOneSigner(t *testing.T) {
	type signers = []certificate.PublicKey
	type step struct {
		digest           certificate.Digest
		signers          signers
		isForced         bool
		expectedConflict bool
	}
	first := step{digest: firstDigest, signers: signers{north}}
	for name, steps := range map[string][]step{
		"same digest":   {first, first, {digest: firstDigest}, {digest: firstDigest, signers: signers{south}}},
		"second digest": {first, {digest: secondDigest, signers: signers{north}, expectedConflict: true}, first},
		"other signer":  {first, {digest: secondDigest, signers: signers{south}}, first, {digest: firstDigest, expectedConflict: true}},
		"any signer first": {{digest: firstDigest}, {digest: secondDigest, expectedConflict: true},
			{digest: secondDigest, signers: signers{south}, expectedConflict: true}, first},
		"any signer second": {first, {digest: secondDigest, expectedConflict: true}},
		"refusal records no signer": {first, {digest: secondDigest, signers: signers{south, north}, expectedConflict: true},
			{digest: firstDigest, signers: signers{south}}},
		"forced digest is recorded": {{digest: secondDigest, signers: signers{north}, isForced: true},
			{digest: firstDigest, signers: signers{north}, expectedConflict: true}},
		"third digest": {first, {digest: secondDigest, signers: signers{north}, isForced: true}, first,
			{digest: certificate.Digest{5}, signers: signers{north}, expectedConflict: true}},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for index, step := range steps {
				history := openHistory(t, directory)
				require.Equal(t, "IsNew", history.IsNew(), index == 0)
				history.AllowEquivocation = step.isForced
				err := history.Record(t.Context(), testMesh, testKey, step.digest, step.signers...)
				if isConflict(err) != step.expectedConflict || err != nil && !step.expectedConflict {
					t.Fatalf("step %d: error is %v, expected conflict: %t", index, err, step.expectedConflict)
				}
			}
		})
	}
}

func TestEachMeshCommitteeEpochAndRoundHasItsOwnDigest(t *testing.T) {
	history := openHistory(t, t.TempDir())
	records := []record{{mesh: testMesh, key: testKey}, {mesh: "other", key: testKey}}
	for _, key := range []certificate.Key{
		{Committee: "EUR", Epoch: 1, Round: 7}, {Committee: "../..", Epoch: 1, Round: 7}, {Committee: "eur", Epoch: 2, Round: 7},
		{Committee: "eur", Epoch: 1, Round: 6}, {Committee: "eur", Epoch: 1, Round: 17}, {Committee: "eur", Epoch: 11, Round: 7},
	} {
		records = append(records, record{mesh: testMesh, key: key})
	}
	for index, recorded := range records {
		require.NoError(t, history.Record(t.Context(), recorded.mesh, recorded.key, certificate.Digest{byte(index)}, north))
	}
	for index, recorded := range records {
		conflict, _ := errors.AsType[*ConflictError](history.Record(t.Context(), recorded.mesh, recorded.key, certificate.Digest{99}, north))
		require.Equal(t, "conflict", conflict, &ConflictError{recorded.mesh, recorded.key, &north, certificate.Digest{byte(index)}, certificate.Digest{99}})
	}
	require.ErrorContains(t, history.Record(t.Context(), "local eur", testKey, firstDigest), "mesh")
	require.ErrorContains(t, history.Record(t.Context(), testMesh, certificate.Key{}, firstDigest), "committee")
}

func TestOneOfConcurrentDigestsIsRecorded(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "new", "history")
	for round := range uint64(5) {
		var recordedCount atomic.Int32
		var callers sync.WaitGroup
		for index := range byte(16) {
			callers.Go(func() {
				history, err := Open(t.Context(), directory)
				if err == nil {
					err = history.Record(t.Context(), testMesh, certificate.Key{Committee: "eur", Round: round}, certificate.Digest{index}, north)
				}
				if err == nil {
					recordedCount.Add(1)
				} else if !isConflict(err) {
					t.Error(err)
				}
			})
		}
		callers.Wait()
		require.Equal(t, "count of recorded digests", recordedCount.Load(), 1)
	}
}

func TestContextBoundsTheWaitForTheLock(t *testing.T) {
	history := openHistory(t, t.TempDir())
	require.NoError(t, runLocked(t.Context(), history.directory, func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		requireErrorIs(t, history.Record(ctx, testMesh, testKey, firstDigest), context.DeadlineExceeded)
		return nil
	}))
}

// createVersionOneHistory returns a history with versionOneRecord, and that record's path.
func createVersionOneHistory(t *testing.T) (*History, string) {
	t.Helper()
	history := openHistory(t, t.TempDir())
	require.NoError(t, history.Record(t.Context(), testMesh, testKey, firstDigest, north))
	require.NoError(t, history.Record(t.Context(), testMesh, testKey, firstDigest))
	return history, filepath.Join(history.directory, versionOneName[:1], versionOneName)
}

func TestFormatIsVersionTwo(t *testing.T) {
	history, path := createVersionOneHistory(t)
	for path, expected := range map[string]string{
		path: versionOneRecord, filepath.Join(history.directory, "format"): "qcmesh-signing-history/2\n", getIndexPath(history.directory, "4"): versionTwoIndex,
	} {
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, path, string(actual), expected)
	}
}

func TestDamagedRecordPermitsNoDigest(t *testing.T) {
	history, path := createVersionOneHistory(t)
	lines := slices.Collect(strings.Lines(versionOneRecord))
	otherRecord := record{mesh: "other", key: testKey, entries: listEntries(firstDigest, nil)}
	contents := []string{versionOneRecord + "\n", lines[0] + lines[1] + lines[3], lines[0] + lines[3], string(otherRecord.encode())}
	for index := range versionOneRecord {
		flipped := []byte(versionOneRecord)
		flipped[index] ^= 1
		contents = append(contents, versionOneRecord[:index], string(flipped))
	}
	for _, content := range contents {
		require.NoError(t, os.WriteFile(path, []byte(content), fileMode))
		for _, history.AllowEquivocation = range []bool{false, true} {
			requireErrorIs(t, history.Record(t.Context(), testMesh, testKey, secondDigest, south), ErrDamaged)
		}
	}
}

func TestDeletedOrOlderRecordPermitsNoDigestForItsRound(t *testing.T) {
	history, path := createVersionOneHistory(t)
	older := record{mesh: testMesh, key: testKey, entries: listEntries(firstDigest, []certificate.PublicKey{north})}
	require.NoError(t, os.WriteFile(path, older.encode(), fileMode))
	requireErrorIs(t, history.Record(t.Context(), testMesh, testKey, secondDigest, south), ErrDamaged)
	require.NoError(t, os.Remove(path))
	requireErrorIs(t, history.Record(t.Context(), testMesh, testKey, secondDigest, north), ErrDamaged)
	require.NoError(t, history.Record(t.Context(), testMesh, certificate.Key{Committee: "eur", Epoch: 1, Round: 8}, secondDigest, north))
}

func TestDamagedIndexPermitsNoDigest(t *testing.T) {
	history, path := createVersionOneHistory(t)
	require.NoError(t, os.Remove(path))
	contents := []string{string(newShardIndex("5").encode())}
	for index := range versionTwoIndex {
		flipped := []byte(versionTwoIndex)
		flipped[index] ^= 1
		contents = append(contents, versionTwoIndex[:index], string(flipped))
	}
	for _, content := range contents {
		require.NoError(t, os.WriteFile(getIndexPath(history.directory, "4"), []byte(content), fileMode))
		requireErrorIs(t, history.Record(t.Context(), testMesh, testKey, secondDigest, north), ErrDamaged)
	}
}

func TestVersionOneOpensWholeAfterAnInterruptedUpgrade(t *testing.T) {
	directory := t.TempDir()
	for _, shard := range shardNames {
		require.NoError(t, os.Mkdir(filepath.Join(directory, shard), directoryMode))
	}
	path := getRecordPath(directory, versionOneName)
	require.NoError(t, os.WriteFile(path, []byte(versionOneRecord), fileMode))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "format"), []byte("qcmesh-signing-history/1\n"), fileMode))
	require.NoError(t, newShardIndex("4").write(directory)) // A program of version 1 has added the record since.

	history, err := OpenExisting(t.Context(), directory)
	require.NoError(t, err)
	require.Equal(t, "conflict", isConflict(history.Record(t.Context(), testMesh, testKey, secondDigest, north)), true)
	require.NoError(t, os.Remove(path))
	requireErrorIs(t, history.Record(t.Context(), testMesh, testKey, secondDigest, north), ErrDamaged)
}

func TestDamagedDirectoryPermitsNoDigest(t *testing.T) {
	for name, damage := range map[string]func(formatPath, recordPath string) error{
		"missing format": func(formatPath, _ string) error { return os.Remove(formatPath) },
		"empty format":   func(formatPath, _ string) error { return os.Truncate(formatPath, 0) },
		"later format": func(formatPath, _ string) error {
			return os.WriteFile(formatPath, []byte("qcmesh-signing-history/3\n"), fileMode)
		},
		"missing index": func(_, recordPath string) error { return os.Remove(filepath.Join(filepath.Dir(recordPath), indexName)) },
		"missing shard": func(_, recordPath string) error { return os.RemoveAll(filepath.Dir(recordPath)) },
	} {
		t.Run(name, func(t *testing.T) {
			history, path := createVersionOneHistory(t)
			require.NoError(t, damage(filepath.Join(history.directory, formatName), path))
			requireErrorIs(t, history.Record(t.Context(), testMesh, testKey, secondDigest, north), ErrDamaged)
			_, err := Open(t.Context(), history.directory)
			requireErrorIs(t, err, ErrDamaged)
		})
	}
}

func TestOpenHistoryIsNotCreatedAgainAfterItsDeletion(t *testing.T) {
	history, _ := createVersionOneHistory(t)
	require.NoError(t, os.RemoveAll(history.directory))
	requireErrorIs(t, history.Record(t.Context(), testMesh, testKey, secondDigest, north), os.ErrNotExist)
}

func TestOpenRefusesADirectoryWithOtherFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.pem"), nil, fileMode))
	_, err := Open(t.Context(), directory)
	require.ErrorContains(t, err, `it has "a.pem" but no file "format"`)
}

func TestDefaultDirectoryDependsOnlyOnTheUserAndItsVariable(t *testing.T) {
	home := t.TempDir()
	t.Setenv("HOME", home)
	t.Setenv("USERPROFILE", home)
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	for value, expected := range map[string]string{"": filepath.Join(home, ".qcmesh", "signing-history"), home: home} {
		t.Setenv(DirectoryVariable, value)
		actual, err := GetDefaultDirectory()
		require.NoError(t, err)
		require.Equal(t, "directory", actual, expected)
	}
	t.Setenv(DirectoryVariable, "relative")
	_, err := GetDefaultDirectory()
	require.ErrorContains(t, err, "expected an absolute path")
}

// faultySigner counts its calls, and returns a truncated signature.
type faultySigner struct {
	ed25519.PrivateKey
	callCount int
}

func (s *faultySigner) Sign(io.Reader, []byte, crypto.SignerOpts) ([]byte, error) {
	s.callCount++
	return []byte{1}, nil
}

func TestSignRecordsBeforeItCallsTheSigner(t *testing.T) {
	history, privateKey := openHistory(t, t.TempDir()), ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	first, second := certificate.Certificate{Key: testKey, HeadDigest: firstDigest}, certificate.Certificate{Key: testKey, HeadDigest: secondDigest}
	signer := &faultySigner{PrivateKey: privateKey}
	require.ErrorContains(t, history.Sign(t.Context(), testMesh, &first, signer), "invalid signature")
	require.Equal(t, "conflict", isConflict(history.Sign(t.Context(), testMesh, &second, signer)), true)
	require.Equal(t, "call count", signer.callCount, 1)
	require.Equal(t, "signature count", len(first.Signatures)+len(second.Signatures), 0)

	expected := first
	expected.Sign(testMesh, privateKey)
	require.NoError(t, history.Sign(t.Context(), testMesh, &first, privateKey))
	require.Equal(t, "certificate", first, expected)

	ecdsaKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	require.ErrorContains(t, history.Sign(t.Context(), testMesh, &first, ecdsaKey), "expected an ed25519.PublicKey")
}

func FuzzSearchIndex(f *testing.F) {
	f.Add([]byte(versionTwoIndex), uint8(3))
	f.Fuzz(func(t *testing.T, content []byte, count uint8) {
		index := shardIndex{content: append(content, '\n')}
		index.addRecord(versionOneName, int(count)+1)
		require.Equal(t, "hasMoreEntries", index.hasMoreEntries(versionOneName, int(count)), true)
	})
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add([]byte(versionOneRecord))
	f.Fuzz(func(t *testing.T, content []byte) {
		decoded := record{mesh: testMesh, key: testKey}
		if decoded.decode(content) == nil && (len(decoded.entries) == 0 || string(decoded.encode()) != string(content)) {
			t.Fatalf("decoded %q as %v, expected an error", content, decoded.entries)
		}
	})
}
