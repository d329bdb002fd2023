// Package registryexport writes the registry log to a file, and audits such files offline: it replays
// them with the verifiers' own state machine, compares two of them, and checks receipts against one.
//
// A file is JSON Lines. Bytes are base64, and package registry defines the entries and the hash chain:
//
//	{"registryExportVersion":1,"mesh":"...","authorityPublicKey":"...","recoveryPublicKey":"...","replicas":6,"groupCount":1}
//	{"entry":"..."}                 once per entry
//	{"size":"7","headHash":"..."}   the checkpoint, without which the file is truncated
package registryexport

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"github.com/tidwall/gjson"
	strictjson "sigs.k8s.io/json"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/textfile"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	formatVersion = 1
	// maxLineBytes has room for the base64 of a page of the log, and so of any entry.
	maxLineBytes = 4 << 20
)

type headerLine struct {
	Version            int    `json:"registryExportVersion"`
	Mesh               string `json:"mesh"`
	AuthorityPublicKey []byte `json:"authorityPublicKey"`
	RecoveryPublicKey  []byte `json:"recoveryPublicKey"`
	Replicas           int    `json:"replicas"`
	GroupCount         int    `json:"groupCount"`
}

// bodyLine has either Entry or the other two fields.
type bodyLine struct {
	Entry    []byte  `json:"entry,omitempty"`
	Size     *uint64 `json:"size,omitempty,string"`
	HeadHash []byte  `json:"headHash,omitempty"`
}

func newHeaderLine(message *qcmeshv1.Genesis) *headerLine {
	return &headerLine{
		Version: formatVersion, Mesh: message.GetMesh(), AuthorityPublicKey: message.GetAuthorityPublicKey(), RecoveryPublicKey: message.GetRecoveryPublicKey(),
		Replicas: int(message.GetReplicas()), GroupCount: int(message.GetGroupCount()),
	}
}

// ConvertGenesis validates the genesis in a verifier's response.
func ConvertGenesis(message *qcmeshv1.Genesis) (registry.Genesis, error) {
	return newHeaderLine(message).buildGenesis()
}

func (h *headerLine) buildGenesis() (registry.Genesis, error) {
	genesis := registry.Genesis{Anchor: authority.Anchor{Mesh: h.Mesh}, Replicas: h.Replicas, GroupCount: h.GroupCount}
	switch {
	case h.Replicas < 1 || h.Replicas > topology.MaxReplicas:
		return genesis, fmt.Errorf("replicas is %d, expected 1 to %d", h.Replicas, topology.MaxReplicas)
	case h.GroupCount < 1 || h.GroupCount > registry.MaxGroupCount:
		return genesis, fmt.Errorf("groupCount is %d, expected 1 to %d", h.GroupCount, registry.MaxGroupCount)
	}
	err := cmp.Or(certificate.ValidateName("mesh", h.Mesh),
		apiconvert.CopyField(genesis.Anchor.PublicKey[:], h.AuthorityPublicKey, "authorityPublicKey"),
		apiconvert.CopyField(genesis.Anchor.RecoveryKey[:], h.RecoveryPublicKey, "recoveryPublicKey"))
	return genesis, err
}

// Writer writes one file.
type Writer struct {
	// Checkpoint identifies the entries written so far.
	Checkpoint registry.Checkpoint
	encoder    *json.Encoder
}

// NewWriter writes the first line to output.
func NewWriter(output io.Writer, message *qcmeshv1.Genesis) (*Writer, error) {
	header := newHeaderLine(message)
	genesis, err := header.buildGenesis()
	if err != nil {
		return nil, err
	}
	w := ResumeWriter(output, registry.NewState(genesis).Checkpoint())
	return w, w.encoder.Encode(header)
}

// ResumeWriter continues a file whose last line has the last entry of checkpoint.
func ResumeWriter(output io.Writer, checkpoint registry.Checkpoint) *Writer {
	return &Writer{Checkpoint: checkpoint, encoder: json.NewEncoder(output)}
}

// WriteEntry appends an encoded registry.Entry.
func (w *Writer) WriteEntry(entry []byte) error {
	w.Checkpoint = w.Checkpoint.Extend(entry)
	return w.encoder.Encode(bodyLine{Entry: entry})
}

// WriteCheckpoint writes the last line.
func (w *Writer) WriteCheckpoint() error {
	return w.encoder.Encode(bodyLine{Size: &w.Checkpoint.Size, HeadHash: w.Checkpoint.Head[:]})
}

// reader parses one file. Its errors name neither the file nor lineNumber.
type reader struct {
	scanner    *bufio.Scanner
	lineNumber int
	checkpoint registry.Checkpoint
}

func newReader(source io.Reader) *reader {
	scanner := bufio.NewScanner(textfile.NewReader(source))
	scanner.Buffer(nil, maxLineBytes)
	return &reader{scanner: scanner}
}

// readLine skips blank lines, and returns io.EOF after the last line.
func (r *reader) readLine() ([]byte, error) {
	for r.lineNumber++; r.scanner.Scan(); r.lineNumber++ {
		if line := bytes.TrimSpace(r.scanner.Bytes()); len(line) > 0 {
			return line, nil
		}
	}
	if errors.Is(r.scanner.Err(), bufio.ErrTooLong) {
		return nil, fmt.Errorf("the line exceeds the limit of %d MiB", maxLineBytes>>20)
	}
	return nil, cmp.Or(r.scanner.Err(), io.EOF)
}

func decodeLine(line []byte, target any) error {
	fieldErrors, err := strictjson.UnmarshalStrict(line, target)
	if isSyntaxError, offset := strictjson.SyntaxErrorOffset(err); isSyntaxError && offset >= int64(len(line)) {
		return fmt.Errorf("the line is truncated: %w", err)
	}
	return cmp.Or(err, cmp.Or(fieldErrors...))
}

func (r *reader) readGenesis() (genesis registry.Genesis, err error) {
	line, err := r.readLine()
	if errors.Is(err, io.EOF) {
		return genesis, errors.New("the file is empty")
	} else if err != nil {
		return genesis, err
	}
	// A later version may have fields that this one would report as unknown.
	switch version := gjson.GetBytes(line, "registryExportVersion"); {
	case !version.Exists():
		return genesis, errors.New("registryExportVersion is missing, so this is not the output of `qcmesh registry export`")
	case version.Int() != formatVersion:
		return genesis, fmt.Errorf("registryExportVersion is %d, but this release reads only version %d", version.Int(), formatVersion)
	}
	var header headerLine
	if err := decodeLine(line, &header); err != nil {
		return genesis, err
	}
	if genesis, err = header.buildGenesis(); err == nil {
		r.checkpoint = registry.NewState(genesis).Checkpoint()
	}
	return genesis, err
}

// readEntries calls visit with each entry, and fails unless the file then ends with their checkpoint.
func (r *reader) readEntries(visit func(entry []byte) error) error {
	for {
		line, err := r.readLine()
		if errors.Is(err, io.EOF) {
			return fmt.Errorf("the file is truncated: it has no checkpoint after %d entries", r.checkpoint.Size)
		} else if err != nil {
			return err
		}
		var body bodyLine
		switch err := decodeLine(line, &body); {
		case err != nil:
			return err
		case body.Entry == nil && body.Size != nil:
			return r.checkEnd(&body)
		case body.Entry == nil || body.Size != nil || body.HeadHash != nil:
			return errors.New("expected either the field entry, or the fields size and headHash")
		}
		r.checkpoint = r.checkpoint.Extend(body.Entry)
		if err := visit(body.Entry); err != nil {
			return err
		}
	}
}

func (r *reader) checkEnd(last *bodyLine) error {
	if *last.Size != r.checkpoint.Size || !bytes.Equal(last.HeadHash, r.checkpoint.Head[:]) {
		return fmt.Errorf("the file was altered: it has %d entries with head hash %x, but its checkpoint states %d with %.32x",
			r.checkpoint.Size, r.checkpoint.Head, *last.Size, last.HeadHash)
	}
	if _, err := r.readLine(); !errors.Is(err, io.EOF) {
		return cmp.Or(err, errors.New("the file continues after its checkpoint"))
	}
	return nil
}

// readFile opens path, which may be standard input, and adds the position to the error of read.
func readFile(path string, read func(*reader) error) error {
	file, err := textfile.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return readStream(path, file, read)
}

func readStream(path string, source io.Reader, read func(*reader) error) error {
	r := newReader(source)
	if err := read(r); err != nil {
		return fmt.Errorf("%s: line %d: %w", path, r.lineNumber, err)
	}
	return nil
}

// ReadCheckpoint checks the form and the hash chain of the file at path, but no signature.
func ReadCheckpoint(path string) (checkpoint registry.Checkpoint, err error) {
	err = readFile(path, func(r *reader) error {
		if _, err := r.readGenesis(); err != nil {
			return err
		}
		err := r.readEntries(func([]byte) error { return nil })
		checkpoint = r.checkpoint
		return err
	})
	return checkpoint, err
}
