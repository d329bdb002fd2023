package registryfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/registry/registrytest"
)

var (
	exampleKey  = registrytest.DerivePublicKey("bank/signer")
	exampleText = `{"prune": {"committee": "eur", "epoch": 18446744073709551615, "throughRound": 0}}
{"seal": {"committee": "eur", "epoch": "18446744073709551615"}}
{"committee": {"name": "eur", "epoch": 18446744073709551615, "threshold": 1, "members": ["bank\/signer"], "stripeCount": 2}}
{"lineage": {"id": "bank/signer", "parents": ["bank/hsm"], "publicKey": "` + exampleKey.String() + `"}}
{"lineage": {"id": "bank/hsm", "parents": []}}
`
	exampleUpdate = registry.Update{
		Lineage:    []registry.Declaration{{ID: "bank/signer", Parents: []string{"bank/hsm"}, PublicKey: exampleKey}, {ID: "bank/hsm"}},
		Committees: []registry.Committee{{Name: "eur", Epoch: 1<<64 - 1, Threshold: 1, Members: []string{"bank/signer"}, StripeCount: 2}},
		Seals:      []registry.Range{{Committee: "eur", Epoch: 1<<64 - 1, ThroughRound: registry.AllRounds}},
		Prunes:     []registry.Range{{Committee: "eur", Epoch: 1<<64 - 1}},
	}
)

func checkParse(t *testing.T, text string, expected *registry.Update) {
	t.Helper()
	file, err := Parse("registry.jsonl", strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(&file.Update, expected) {
		t.Fatalf("update is %+v, expected %+v", file.Update, expected)
	}
}

func formatUpdate(t testing.TB, update *registry.Update) string {
	t.Helper()
	var text strings.Builder
	if err := Write(&text, update); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func TestTextVariantsParseAlike(t *testing.T) {
	for name, text := range map[string]string{
		"plain":            exampleText,
		"byte order mark":  byteOrderMark + exampleText,
		"CRLF":             strings.ReplaceAll(exampleText, "\n", "\r\n"),
		"blank lines":      "\n" + strings.ReplaceAll(exampleText, "\n", " \n\t\r\n\n"),
		"no final newline": strings.TrimSpace(exampleText),
		"written":          formatUpdate(t, &exampleUpdate),
	} {
		t.Run(name, func(t *testing.T) { checkParse(t, text, &exampleUpdate) })
	}
}

func TestDocumentedExampleApplies(t *testing.T) {
	page, err := os.ReadFile("../../../docs/registry.md")
	if err != nil {
		t.Fatal(err)
	}
	_, example, _ := strings.Cut(string(page), "```json")
	example, _, _ = strings.Cut(example, "```")
	file, err := Parse("registry.md", strings.NewReader(example))
	if err != nil {
		t.Fatal(err)
	}
	log := registrytest.NewLog(t, 1)
	if warnings := applyPlan(t, log, &file.Update); len(warnings) > 0 || len(log.ListEpochs()) == 0 {
		t.Errorf("the example registers %d epochs with warnings %q, expected an epoch and no warning", len(log.ListEpochs()), warnings)
	}
}

func TestMistakeNamesFileLineAndField(t *testing.T) {
	formatKeyLine := func(format string, key any) string {
		return fmt.Sprintf(`{"lineage": {"id": "a", "publicKey": "`+format+`"}}`, key)
	}
	for _, mistake := range []struct{ line, expected string }{
		{`{"lineage": {"id": "a"}`, `expected one complete JSON object per line`},
		{`{"lineage": {"id": "a"}} {"lineage": {"id": "b"}}`, `(column 26)`},
		{"\xff\xfe{\x00}\x00", `UTF-16`},
		{"\x00{\x00}", `UTF-16`},
		{strings.Repeat(" ", MaxLineBytes), `line exceeds the limit of 1048576 bytes`},
		{`[]`, `line is an array, expected an object`},
		{`{}`, `expected exactly one of`},
		{`{"lineage": {"id": "a"}, "seal": {}}`, `line has the fields ["lineage" "seal"]`},
		{`{"lineage": {"id": "a"}, "lineage": {"id": "b"}}`, `lineage appears twice`},
		{`{"signer\u001b": {}}`, `unknown field "signer\x1b"`},
		{`{"lineage": null}`, `lineage is null, expected an object`},
		{`{"lineage": {"id": "a", "parent": ["b"]}}`, `lineage has the unknown field "parent"`},
		{`{"lineage": {"ID": "a"}}`, `lineage has the unknown field "ID"`},
		{`{"lineage": {"id": "a", "\u0069d": "b"}}`, `lineage.id appears twice`},
		{`{"lineage": {"id": "bänk"}}`, `lineage.id "bänk" contains 'ä'`},
		{`{"lineage": {"id": "a", "parents": "b"}}`, `lineage.parents is "b", expected an array`},
		{`{"lineage": {"id": "a", "parents": ["a", 7]}}`, `lineage.parents[1] is 7, expected a string`},
		{`{"lineage": {"id": "a", "parents": ["Bank/hsm"]}}`, `lineage.parents[0] "Bank/hsm" is not declared`},
		{`{"lineage": {"id": "a", "publicKey": null}}`, `lineage.publicKey is null`},
		{formatKeyLine("%x", exampleKey[:]), `lineage.publicKey is hexadecimal`},
		{formatKeyLine("%s", "a-b_"), `lineage.publicKey is not standard base64`},
		{formatKeyLine("%s", ""), `lineage.publicKey has 0 bytes`},
		{formatKeyLine("%s", certificate.PublicKey{}), `lineage.publicKey is all zeros`},
		{formatKeyLine("%s", certificate.PublicKey{1}), `lineage.publicKey of "a" is invalid`},
		{formatKeyLine("%s", exampleKey), `is already declared for "bank/signer"`},
		{`{"committee": {"name": "usd", "threshold": 1, "members": ["bank/signer"]}}`, `committee.epoch is missing`},
		{`{"committee": {"name": "usd", "epoch": 0, "threshold": 2, "members": ["bank/signer"]}}`, `committee.threshold is 2`},
		{`{"committee": {"name": "usd", "epoch": 0, "threshold": 1, "members": ["a"], "stripeCount": 0}}`, `committee.stripeCount is 0`},
		{`{"seal": {"committee": "eur", "epoch": -1}}`, `seal.epoch is -1, expected an integer`},
		{`{"seal": {"committee": "eur", "epoch": 1.5}}`, `seal.epoch is 1.5`},
		{`{"seal": {"committee": "eur", "epoch": "18446744073709551616"}}`, `seal.epoch is "18446744073709551616"`},
		{`{"seal": {"committee": "eur", "epoch": 1, "throughRound": null}}`, `seal.throughRound is null`},
		{`{"prune": {"committee": "eur", "epoch": 1}}`, `prune.committee "eur" epoch 1 is not registered`},
	} {
		var parts []*registry.Update
		file, err := Parse("registry.jsonl", strings.NewReader(exampleText+"\n"+mistake.line+"\n"+exampleText))
		if err == nil {
			parts, _, err = Plan(registrytest.NewLog(t, 1).State, &file.Update, nil)
			err = file.LocateError(err)
		}
		if err == nil || parts != nil || !strings.HasPrefix(err.Error(), "registry.jsonl:7: ") || !strings.Contains(err.Error(), mistake.expected) {
			t.Errorf("error is %v with %d parts, expected registry.jsonl:7 and %s", err, len(parts), mistake.expected)
		}
	}
}

func TestEmptyFileIsAnError(t *testing.T) {
	for _, text := range []string{"", byteOrderMark + "\r\n"} {
		if _, err := Parse("registry.jsonl", strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), "file is empty") {
			t.Errorf("Parse(%q) returned error %v, expected one for an empty file", text, err)
		}
	}
}

func TestReadErrorIsNotReportedAsASyntaxError(t *testing.T) {
	reader := io.MultiReader(strings.NewReader(exampleText[:100]), iotest.ErrReader(io.ErrClosedPipe))
	if _, err := Parse("registry.jsonl", reader); !errors.Is(err, io.ErrClosedPipe) {
		t.Errorf("error is %v, expected the read error", err)
	}
}

func TestWriteRejectsFactsThatFilesCannotExpress(t *testing.T) {
	update := exampleUpdate
	update.Revocations = []string{"client-1"}
	var text strings.Builder
	if err := Write(&text, &update); err == nil || text.Len() > 0 {
		t.Errorf("Write returned %v after %d bytes, expected an error and no output", err, text.Len())
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(exampleText))
	f.Add([]byte(" "))
	f.Add([]byte(`{"committee":{"name":"a","epoch":0,"threshold":1,"members":[]}}`))
	f.Add([]byte(`{"lineage":{"id":"a","parents":["b"]}}` + "\r\n" + `{"lineage":{"id":"b","parents":["a","b"]}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		log := registrytest.NewLog(t, 2)
		file, err := Parse("fuzz", bytes.NewReader(data))
		if err == nil {
			if len(data) < maxParentCount { // Write splits a longer list of parents
				checkParse(t, formatUpdate(t, &file.Update), &file.Update)
			}
			_, _, err = Plan(log.State, &file.Update, nil)
			err = file.LocateError(err)
		}
		if err == nil {
			applyPlan(t, log, &file.Update)
		} else if located, found := errors.AsType[*LineError](err); !found || located.Line > bytes.Count(data, []byte("\n"))+1 {
			t.Fatalf("error %v does not name a line of the file", err)
		}
	})
}
