package receipt_test

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/receipt"
)

// vectorDirectory has the receipt.json and the ca.pem of one format version.
type vectorDirectory string

var vectorDirectories = []vectorDirectory{"testdata", "testdata/version2"}

func (d vectorDirectory) getPaths() (vectorPath, caPath string) {
	return string(d) + "/receipt.json", string(d) + "/ca.pem"
}

func runOnVectors(t *testing.T, test func(t *testing.T, vectorPath, vectorCAPath string)) {
	for index, directory := range vectorDirectories {
		t.Run(fmt.Sprint("version ", index+1), func(t *testing.T) {
			vectorPath, caPath := directory.getPaths()
			meshtest.RequireEqual(t, "version", readVector(t, vectorPath).Version(), index+1)
			test(t, vectorPath, caPath)
		})
	}
}

func readVector(t testing.TB, vectorPath string) *certificate.Receipt {
	t.Helper()
	vector, err := receipt.ReadFile(vectorPath)
	meshtest.RequireNoError(t, err)
	return vector
}

// The first vector's node certificates have expired, and neither CA's key exists any more.
func TestVectorIsValidAndMatchesTheDocumentedHashes(t *testing.T) { runOnVectors(t, checkVectorHashes) }

func checkVectorHashes(t *testing.T, vectorPath, vectorCAPath string) {
	vector := readVector(t, vectorPath)
	meshtest.RequireNoError(t, loadChecker(t, vectorCAPath).Check(vector))
	content, err := receipt.Marshal(vector)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "JSON", string(content), string(readFile(t, vectorPath)))

	guide, expectedLine := readFile(t, "../docs/receipts.md"), "valid"
	for index := range vector.Votes {
		vote := &vector.Votes[index]
		leaf := attestation.HashLeaf(&vector.Acceptance, vote)
		root, err := attestation.ComputeRoot(leaf, vote.LeafIndex, vote.LeafCount, vote.Path)
		meshtest.RequireNoError(t, err)
		if row := fmt.Appendf(nil, "| %d | %d | `%x` | `%x` |", vector.Version(), vote.Node, leaf, root); !bytes.Contains(guide, row) {
			t.Errorf("docs/receipts.md lacks the row %s", row)
		}
		expectedLine += fmt.Sprintf(" %x %x", leaf, root)
	}
	meshtest.RequireEqual(t, "output of check.mjs", runIndependentCheck(t, vectorCAPath, vectorPath), []string{expectedLine})
}

// listChangedValues returns values that each differ from value.
func listChangedValues(value protoreflect.Value) []protoreflect.Value {
	var changed []any
	switch v := value.Interface().(type) {
	case uint32:
		changed = []any{v + 1, v - 1, v + 1<<8, v + 1<<16} // the last two are equal to v in a narrower encoding
	case uint64:
		changed = []any{v + 1, v - 1}
	case int64:
		changed = []any{v + 1, -v}
	case string:
		changed = []any{v + "x", v[1:]}
	case []byte:
		changed = []any{append(bytes.Clone(v), 0), v[:len(v)-1]}
		for _, offset := range []int{0, len(v) / 2, len(v) - 1} {
			flipped := bytes.Clone(v)
			flipped[offset] ^= 1
			changed = append(changed, flipped)
		}
	default:
		panic(fmt.Sprintf("the test cannot change a field of type %T", v))
	}
	values := make([]protoreflect.Value, len(changed))
	for index, element := range changed {
		values[index] = protoreflect.ValueOf(element)
	}
	return values
}

// visitChanges calls visit once per change of one field of message or of its descendants.
// It follows the schema, so it also covers fields that are added later.
func visitChanges(message protoreflect.Message, prefix string, visit func(fieldPath string)) {
	changeValue := func(fieldPath string, value protoreflect.Value, setValue func(protoreflect.Value)) {
		if child, isMessage := value.Interface().(protoreflect.Message); isMessage {
			visitChanges(child, fieldPath+".", visit)
			return
		}
		for _, changed := range listChangedValues(value) {
			setValue(changed)
			visit(fieldPath)
		}
		setValue(value)
	}
	for fields, index := message.Descriptor().Fields(), 0; index < fields.Len(); index++ {
		field := fields.Get(index)
		fieldPath := prefix + field.JSONName()
		if !field.IsList() {
			changeValue(fieldPath, message.Get(field), func(value protoreflect.Value) { message.Set(field, value) })
			continue
		}
		list := message.Mutable(field).List()
		length := list.Len()
		for element := range length {
			changeValue(fmt.Sprintf("%s[%d]", fieldPath, element), list.Get(element), func(value protoreflect.Value) { list.Set(element, value) })
		}
		if length > 0 {
			last := list.Get(length - 1)
			list.Append(last)
			visit(fieldPath + " with its last element repeated")
			list.Truncate(length - 1)
			visit(fieldPath + " without its last element")
			list.Append(last)
		}
	}
}

func TestBothImplementationsRejectAChangeOfAnyField(t *testing.T) { runOnVectors(t, checkFieldChanges) }

func checkFieldChanges(t *testing.T, vectorPath, vectorCAPath string) {
	var message qcmeshv1.Receipt
	meshtest.RequireNoError(t, protojson.Unmarshal(readFile(t, vectorPath), &message))
	original, checker := proto.Clone(&message), loadChecker(t, vectorCAPath)
	var fieldPaths, paths []string
	visitChanges(message.ProtoReflect(), "", func(fieldPath string) {
		// The checker's caches then hold the authentic certificates and signatures.
		meshtest.RequireNoError(t, checker.Check(readVector(t, vectorPath)))
		content := protojson.MarshalOptions{EmitDefaultValues: true}.Format(&message)
		if checkContent(checker, []byte(content)) == nil {
			t.Errorf("the receipt is valid after a change of %s", fieldPath)
		}
		fieldPaths, paths = append(fieldPaths, fieldPath), append(paths, meshtest.WriteFile(t, "receipt.json", content))
	})
	meshtest.RequireEqual(t, "changes were undone", proto.Equal(&message, original), true)
	meshtest.RequireEqual(t, "nested fields were changed", slices.Contains(fieldPaths, "votes[2].owners[4].minKeyGeneration"), true)
	for index, line := range runIndependentCheck(t, vectorCAPath, paths...) {
		if !strings.HasPrefix(line, "invalid") {
			t.Errorf("check.mjs printed %q after a change of %s", line, fieldPaths[index])
		}
	}
}

// FuzzCheck requires that no input panics, and that a valid one proves what the vector does.
func FuzzCheck(f *testing.F) {
	var vectors []*certificate.Receipt
	var authorities []byte
	for _, directory := range vectorDirectories {
		vectorPath, caPath := directory.getPaths()
		vectors, authorities = append(vectors, readVector(f, vectorPath)), append(authorities, readFile(f, caPath)...)
		var message qcmeshv1.Receipt
		content := readFile(f, vectorPath)
		meshtest.RequireNoError(f, protojson.Unmarshal(content, &message))
		binary, err := proto.Marshal(&message)
		meshtest.RequireNoError(f, err)
		f.Add(content)
		f.Add(binary)
		f.Add(fmt.Appendf(nil, `{"verdict": "VERDICT_ACCEPT", "receipt": %s}`, content))
	}
	pool := x509.NewCertPool()
	pool.AppendCertsFromPEM(authorities)
	checker := receipt.NewChecker(pool)
	f.Fuzz(func(t *testing.T, input []byte) {
		parsed, err := receipt.Unmarshal(input)
		if decoded := new(qcmeshv1.Receipt); err != nil && proto.Unmarshal(input, decoded) == nil {
			parsed, err = receipt.FromProto(decoded)
		}
		if err != nil || checker.Check(parsed) != nil {
			return
		}
		vector := vectors[parsed.Version()-1]
		meshtest.RequireEqual(t, "acceptance", parsed.Acceptance, vector.Acceptance)
		meshtest.RequireEqual(t, "vote count", len(parsed.Votes), len(vector.Votes))
		for _, vote := range parsed.Votes {
			expected := vector.Votes[slices.IndexFunc(vector.Votes, func(v certificate.ReceiptVote) bool { return v.Node == vote.Node })]
			meshtest.RequireEqual(t, "leaf", attestation.HashLeaf(&parsed.Acceptance, &vote), attestation.HashLeaf(&vector.Acceptance, &expected))
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	vectorPath, caPath := vectorDirectories[1].getPaths()
	vector := readVector(b, vectorPath)
	for b.Loop() {
		meshtest.RequireNoError(b, loadChecker(b, caPath).Check(vector))
	}
}
