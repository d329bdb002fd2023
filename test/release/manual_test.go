package release

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

var (
	sectionLink        = regexp.MustCompile(`\]\(([\w./-]*)#([^)]+)\)`)
	markdownHeading    = regexp.MustCompile(`(?m)^#+ (.+)$`)
	headingPunctuation = regexp.MustCompile(`[^\w -]`)
	helpCommandList    = regexp.MustCompile(`(?s)Available Commands:\n(.*?)\n\n`)
	helpFlag           = regexp.MustCompile(`(?m)^ +(?:-\w, )?(--[\w-]+)`)
)

// listPages returns the paths of the pages in docs/, relative to the repository's root.
func listPages(t *testing.T) []string {
	t.Helper()
	pages, err := filepath.Glob(getRepositoryPath(t, "docs/*.md"))
	meshtest.RequireNoError(t, err)
	if len(pages) == 0 {
		t.Fatal("docs/ has no page")
	}
	for index, page := range pages {
		pages[index] = filepath.Join("docs", filepath.Base(page))
	}
	return pages
}

// listAnchors returns the link fragments of the headings in text, as GitHub derives them.
func listAnchors(text string) (anchors []string) {
	for _, match := range markdownHeading.FindAllStringSubmatch(text, -1) {
		words := headingPunctuation.ReplaceAllString(strings.ToLower(match[1]), "")
		anchors = append(anchors, strings.ReplaceAll(words, " ", "-"))
	}
	return anchors
}

func TestReadmeLinksToEveryPage(t *testing.T) {
	t.Parallel()
	readme := readRepositoryFile(t, "README.md")
	for _, page := range listPages(t) {
		if !strings.Contains(readme, "]("+page+")") {
			t.Errorf("README.md has no link to %s", page)
		}
	}
}

func TestEverySectionLinkNamesAHeading(t *testing.T) {
	t.Parallel()
	for _, page := range append(listPages(t), "README.md", "CHANGELOG.md") {
		for _, match := range sectionLink.FindAllStringSubmatch(readRepositoryFile(t, page), -1) {
			target, anchor := page, match[2]
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(page), match[1])
			}
			if !slices.Contains(listAnchors(readRepositoryFile(t, target)), anchor) {
				t.Errorf("%s links to %s#%s, which is no heading", page, target, anchor)
			}
		}
	}
}

func TestManualListsEveryCommandAndFlag(t *testing.T) {
	t.Parallel()
	commandPage := readRepositoryFile(t, "docs/cli.md")
	flagPages := commandPage + readRepositoryFile(t, "docs/testing.md")
	for pending := [][]string{nil}; len(pending) > 0; pending = pending[1:] {
		command, name := pending[0], strings.Join(pending[0], " ")
		help := meshtest.RunCommand(t, 0, slices.Concat(command, []string{"--help"})...).Stdout
		for _, match := range helpFlag.FindAllStringSubmatch(help, -1) {
			if !strings.Contains(flagPages, match[1]) {
				t.Errorf("docs/cli.md and docs/testing.md lack the flag %s of qcmesh %s", match[1], name)
			}
		}
		if !strings.Contains(commandPage, "`"+name) {
			t.Errorf("docs/cli.md lacks qcmesh %s", name)
		}
		if match := helpCommandList.FindStringSubmatch(help); match != nil {
			for line := range strings.Lines(match[1]) {
				// Cobra generates the commands help and completion.
				if subcommand := strings.Fields(line)[0]; subcommand != "help" && subcommand != "completion" {
					pending = append(pending, slices.Concat(command, []string{subcommand}))
				}
			}
		}
	}
}

func TestManualListsEveryMethodFieldAndEnumValue(t *testing.T) {
	t.Parallel()
	pages := readRepositoryFile(t, "docs/api.md") + readRepositoryFile(t, "docs/receipts.md")
	assertListed := func(descriptor protoreflect.Descriptor, name string) {
		if !regexp.MustCompile(`(\b|_)` + name + `\b`).MatchString(pages) {
			t.Errorf("docs/api.md and docs/receipts.md lack %s, expected as %s", descriptor.FullName(), name)
		}
	}
	schema := qcmeshv1.File_qcmesh_v1_verifier_proto
	methods := schema.Services().Get(0).Methods()
	for index := range methods.Len() {
		assertListed(methods.Get(index), string(methods.Get(index).Name()))
	}
	for messageIndex := range schema.Messages().Len() {
		fields := schema.Messages().Get(messageIndex).Fields()
		for index := range fields.Len() {
			assertListed(fields.Get(index), fields.Get(index).JSONName())
		}
	}
	for enumIndex := range schema.Enums().Len() {
		// The value at index 0 is PREFIX_UNSPECIFIED, and the tables omit that prefix.
		values := schema.Enums().Get(enumIndex).Values()
		prefix := strings.TrimSuffix(string(values.Get(0).Name()), "UNSPECIFIED")
		for index := 1; index < values.Len(); index++ {
			assertListed(values.Get(index), strings.TrimPrefix(string(values.Get(index).Name()), prefix))
		}
	}
}
