package report

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin/connection"
	"github.com/wilhaven/qcmesh/internal/operations/admin/markscan"
	"github.com/wilhaven/qcmesh/internal/testtools/markscantest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

func runExport(t testing.TB, c *connection.Connection, directory string, epochs map[uint32]*registry.Epoch, maxFileBytes int) (paths []string) {
	files, err := createExportFiles(directory, maxFileBytes)
	require.NoError(t, err)
	defer files.discardFiles()
	scanner := markscan.New(c)
	e := &exporter{reportProgress: c.ReportProgress, directory: directory, writeLines: files.writeLines, findEpoch: func(id uint32) *registry.Epoch { return epochs[id] }}
	require.NoError(t, e.exportGroups(t.Context(), c.ListGroups(), func(ctx context.Context, group topology.GroupID, marks *markSet) error {
		return scanner.RetryScan(ctx, group, func() (bool, error) {
			return scanner.ScanMajority(ctx, group, markscantest.AnyEpochRequest, marks.addPage)
		})
	}))
	paths, err = files.publishFiles()
	require.NoError(t, err)
	return paths
}

// encodeModel returns the sorted lines that the standard encoder writes for the join of marks.
func encodeModel(t *testing.T, epochs map[uint32]*registry.Epoch, marks []*qcmeshv1.EpochMark) []string {
	copies := map[markID][]*qcmeshv1.EpochMark{}
	for _, mark := range marks {
		id := markID{mark.Round, mark.EpochId, [32]byte(mark.HeadDigest)}
		copies[id] = append(copies[id], mark)
	}
	var lines bytes.Buffer
	for id, marks := range copies {
		earliest := slices.MinFunc(marks, func(a, b *qcmeshv1.EpochMark) int { return int(a.UnixTimeMs - b.UnixTimeMs) })
		acceptance := Acceptance{
			EpochName: epochs[id.epochID].GetName(), Round: id.round, HeadDigest: id.digest[:], Time: time.UnixMilli(earliest.UnixTimeMs).UTC(), Client: earliest.Client,
		}
		for index, member := range epochs[id.epochID].Members {
			if slices.ContainsFunc(marks, func(mark *qcmeshv1.EpochMark) bool { return bitset.Set(mark.MemberBits).Has(index) }) {
				acceptance.PublicKeys = append(acceptance.PublicKeys, member.PublicKey.String())
			}
		}
		require.NoError(t, json.NewEncoder(&lines).Encode(acceptance))
	}
	return slices.Sorted(strings.Lines(lines.String()))
}

func readSortedLines(t *testing.T, paths []string) (lines []string) {
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		lines = slices.AppendSeq(lines, strings.Lines(string(content)))
	}
	slices.Sort(lines)
	return lines
}

func listDirectory(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join(directory, "*")) // with hidden files
	require.NoError(t, err)
	return paths
}

func TestMarkSetJoinsAcrossRuns(t *testing.T) {
	epochs, marks := buildEpochs(3), markscantest.DrawMarks(1000)
	expected := encodeModel(t, epochs, marks)
	for _, runLength := range []int{1, 7, 100, len(expected), markRunLength} {
		directory := t.TempDir()
		set, encoder := newMarkSet(directory, runLength), acceptanceEncoder{quotedClients: map[string][]byte{}}
		require.NoError(t, set.addPage(&qcmeshv1.ScanMarksResponse{EpochMarks: marks}))
		var actual []string
		require.NoError(t, set.visitJoined(func(mark *joinedMark, client string) error {
			actual = append(actual, string(encoder.appendLine(nil, epochs[mark.epochID], mark, client)))
			return nil
		}))
		require.Equal(t, "files in the directory", listDirectory(t, directory), nil)
		set.close()
		slices.Sort(actual)
		require.Equal(t, "lines", actual, expected)
	}
}

func TestExportHasEveryLineInBoundedFiles(t *testing.T) {
	const maxFileBytes = exportBatchBytes * 3 / 2
	epochs, marks, directory := buildEpochs(3), markscantest.DrawMarks(18_000), t.TempDir()
	// Each of a majority has marks that no other owner has.
	failing := markscantest.NewOwner(t, marks[:6000], 5)
	failing.Pages[3] = nil
	mesh := markscantest.StartOwners(t, 2, failing, markscantest.NewOwner(t, marks[:6000], 1), &markscantest.Owner{IsPaused: true}, markscantest.NewOwner(t, marks[6000:12_000], 9), markscantest.NewOwner(t, marks[12_000:], 4))
	paths := runExport(t, mesh, directory, epochs, maxFileBytes)

	expected := slices.Sorted(slices.Values(slices.Repeat(encodeModel(t, epochs, marks), 2)))
	if actual := readSortedLines(t, paths); !slices.Equal(actual, expected) || len(paths) < 3 {
		t.Fatalf("%d files have %d lines, expected at least 3 files with the model's %d lines", len(paths), len(actual), len(expected))
	}
	require.Equal(t, "files in the directory", listDirectory(t, directory), slices.Sorted(slices.Values(paths)))
	for _, path := range paths {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if isMatch, _ := filepath.Match("acceptances-*.jsonl", info.Name()); !isMatch || info.Size() > maxFileBytes {
			t.Errorf("%s has %d bytes, expected a name like acceptances-*.jsonl and at most %d bytes", path, info.Size(), maxFileBytes)
		}
	}
}

func TestUnfinishedExportLeavesNoFile(t *testing.T) {
	directory := t.TempDir()
	writeThreeFiles := func() *exportFiles {
		files, err := createExportFiles(directory, 3)
		require.NoError(t, err)
		for range 3 {
			require.NoError(t, files.writeLines([]byte("{}\n")))
		}
		return files
	}
	killed := writeThreeFiles()
	defer killed.discardFiles()
	visible, err := filepath.Glob(filepath.Join(directory, "acceptances-*"))
	require.NoError(t, err)
	require.Equal(t, "files with final names", visible, nil)
	writeThreeFiles().discardFiles()
	require.Equal(t, "files after a killed and a failed export", listDirectory(t, directory), nil)
}
