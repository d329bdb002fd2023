package registryexport_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/registryexport"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

func buildExample(t testing.TB) (string, registry.Checkpoint) {
	log := newLog(t)
	log.Apply(newEpoch(2, 1, "d"), newSeal(1), newRestore(7), &registry.Update{RevokedSigners: []string{"a"}})
	appendEvidence(log, "b")
	log.CompleteBarriers()
	return string(encodeLog(t, log.Genesis, log.Entries)), log.Checkpoint()
}

func TestFileIsReadAsEditorsSaveIt(t *testing.T) {
	content, expected := buildExample(t)
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(content)
	require.NoError(t, err)
	for _, saved := range []string{"\uFEFF" + strings.ReplaceAll(content, "\n", "\r\n\r\n"), strings.TrimSpace(content), utf16} {
		checkpoint, err := registryexport.ReadCheckpoint(writeFile(t, []byte(saved)))
		require.NoError(t, err)
		require.Equal(t, "checkpoint", checkpoint, expected)
	}
}

func TestDamagedFileGivesAnErrorThatNamesTheCause(t *testing.T) {
	content, _ := buildExample(t)
	lines := slices.Collect(strings.Lines(content))
	replaceText := func(old, changed string) string { return strings.Replace(content, old, changed, 1) }
	for _, c := range []struct{ content, expectedError string }{
		{"", "line 1: the file is empty"},
		{`{"lineage": {"id": "a"}}`, "not the output of `qcmesh registry export`"},
		{replaceText(`Version":1,`, `Version":2,"future":true,`), "registryExportVersion is 2"},
		{replaceText(`"groupCount":1`, `"groupCount":9999999999`), "groupCount is 9999999999"},
		{replaceText(`"replicas":5`, `"replicas":0`), "replicas is 0"},
		{replaceText(`"mesh":"test"`, `"mesh":"a\nb"`), `mesh "a\nb" contains`},
		{replaceText(`"mesh":"test"`, `"mesh":"other"`), "the file was altered"},
		{replaceText(`{"entry"`, `{"note":1,"entry"`), `line 2: unknown field "note"`},
		{replaceText(lines[2], ""), "the file was altered"},
		{replaceText(lines[2]+lines[3], lines[3]+lines[2]), "the file was altered"},
		{replaceText(lines[2], "{}\n"), "line 3: expected either"},
		{replaceText(lines[2], `{"entry":"CQ=="}`+"\n"), "line 3: registry log entry 1: malformed encoding: registry entry has format version 9"},
		{lines[0] + lines[1], "the file is truncated: it has no checkpoint after 1 entries"},
		{lines[0] + lines[1][:50], "line 2: the line is truncated"},
		{content + content, "the file continues after its checkpoint"},
		{lines[0] + strings.Repeat("A", 5<<20), "line 2: the line exceeds the limit"},
	} {
		_, err := replayer.ReplayFile(t.Context(), writeFile(t, []byte(c.content)))
		require.ErrorContains(t, err, c.expectedError)
	}
}

func TestReplayEndsWithItsContext(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err := replayer.ReplayFile(ctx, exportLog(t, newLog(t)))
	require.Equal(t, "error is context.Canceled", errors.Is(err, context.Canceled), true)
}

// rawUpdate signs any bytes as a registry.Update.
type rawUpdate []byte

func (rawUpdate) SigningDomain() string { return new(registry.Update).SigningDomain() }
func (u rawUpdate) Code(c *codec.Coder) { c.Array(u) }

// FuzzReplayFile requires that no file panics, and that both readers agree on a valid one. It uses the
// input as a file, and also as an entry and as the body of a signed update in a file with a correct hash chain.
func FuzzReplayFile(f *testing.F) {
	content, _ := buildExample(f)
	base := newLog(f)
	f.Add([]byte(content))
	f.Add([]byte(strings.ReplaceAll(content, "\n", "\r\n")))
	f.Add(base.Entries[0])
	for _, update := range []*registry.Update{newEpoch(2, 2, "a", "d"), newRestore(7), newParent("a", "b"), {RevokedSigners: []string{"a"}}} {
		f.Add(codec.Append(nil, update))
	}
	baseHistory := replayLog(f, base)
	f.Fuzz(func(t *testing.T, input []byte) {
		signedEntry := codec.Append(nil, &registry.Entry{Updates: [][]byte{base.Authority.Sign(rawUpdate(input))}})
		for _, file := range [][]byte{
			input, encodeLog(t, base.Genesis, [][]byte{base.Entries[0], input}), encodeLog(t, base.Genesis, [][]byte{base.Entries[0], signedEntry}),
		} {
			path := writeFile(t, file)
			h, err := replayer.ReplayFile(t.Context(), path)
			if err != nil {
				continue
			}
			checkpoint, err := registryexport.ReadCheckpoint(path)
			require.NoError(t, err)
			require.Equal(t, "checkpoint", checkpoint, h.State.Checkpoint())
			comparison, err := registryexport.Compare([2]*registryexport.History{baseHistory, h}, [2]string{})
			if !bytes.Equal(file, input) {
				require.NoError(t, err)
				require.Equal(t, "relation", comparison.Relation, registryexport.RelationConsistent)
			}
		}
	})
}
