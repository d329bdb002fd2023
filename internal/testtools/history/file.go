package history

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
)

const (
	formatLine, firstFormatLine = "qcmesh/history/v2\n", "qcmesh/history/v1\n"

	operationsPerBlock = 4096
	maxBlockBytes      = 1 << 20
)

type block []Operation

func (b *block) Code(c *codec.Coder) { codec.Slice(c, (*[]Operation)(b), codeOperation) }

// firstFormatBlock is a block after firstFormatLine.
type firstFormatBlock block

func (b *firstFormatBlock) Code(c *codec.Coder) {
	codec.Slice(c, (*[]Operation)(b), codeFirstFormatOperation)
}

func codeOperation(o *Operation, c *codec.Coder) {
	codeFirstFormatOperation(o, c)
	codec.Uint(c, &o.Revoked)
}

func codeFirstFormatOperation(o *Operation, c *codec.Coder) {
	sendLag, responseTime := o.Start-o.Scheduled, o.End-o.Start
	codec.Uint(c, &o.Scheduled)
	codec.Uint(c, &sendLag)
	codec.Uint(c, &responseTime)
	if c.IsDecoding() {
		o.Start = o.Scheduled + sendLag
		o.End = o.Start + responseTime
	}
	codec.Uint(c, &o.Round)
	codec.Uint(c, &o.Committee)
	codec.Uint(c, &o.Digest)
	codec.Uint(c, &o.Valid)
	codec.Uint(c, &o.Forged)
	codec.Uint(c, &o.Group)
	codec.Uint(c, &o.Verifier)
	codec.Uint(c, &o.Kind)
	codec.Uint(c, &o.Verdict)
	codec.Uint(c, &o.Reason)
	codec.Uint(c, &o.Weight)
	codec.Uint(c, &o.Threshold)
	c.Bool(&o.HistoryIncomplete)
	codec.Uint(c, &o.Counted)
	codec.Uint(c, &o.SharedLineage)
	codec.Uint(c, &o.Quarantined)
	codec.Uint(c, &o.EvidencePending)
	codec.Uint(c, &o.InvalidSignature)
	codec.Uint(c, &o.PossiblyAccepted)
}

// Write writes the history in the file format.
func (h *History) Write(output io.Writer) error {
	header, err := json.Marshal(h)
	if err != nil {
		return err
	}
	if _, err := fmt.Fprintf(output, "%s%s\n", formatLine, header); err != nil {
		return err
	}
	buffer := make([]byte, 4)
	for operations := range slices.Chunk(block(h.Operations), operationsPerBlock) {
		buffer = codec.Append(buffer[:4], &operations)
		binary.BigEndian.PutUint32(buffer, uint32(len(buffer)-4))
		if _, err := output.Write(buffer); err != nil {
			return err
		}
	}
	return binary.Write(output, binary.BigEndian, uint32(0))
}

// FileFormat recognizes a history by its first line.
var FileFormat = outputfile.Format{Name: "a history", Recognize: func(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = readFormatLine(bufio.NewReader(file))
	return err
}}

func readFormatLine(reader *bufio.Reader) (isFirstFormat bool, err error) {
	line, _ := reader.ReadSlice('\n')
	if string(line) != formatLine && string(line) != firstFormatLine {
		return false, fmt.Errorf("the first line is %.40q, expected %q", line, formatLine)
	}
	return string(line) == firstFormatLine, nil
}

// WriteFile writes the history to path. It replaces only another history.
func (h *History) WriteFile(path string) error { return FileFormat.Write(path, h.Write) }

// ReadFile reads and validates the history at path.
func ReadFile(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	history, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("history %s: %w", path, err)
	}
	return history, nil
}

// Read is the inverse of Write. It rejects truncated input.
func Read(input io.Reader) (*History, error) {
	reader := bufio.NewReader(input)
	isFirstFormat, err := readFormatLine(reader)
	if err != nil {
		return nil, err
	}
	history := new(History)
	header, err := reader.ReadBytes('\n')
	if err == nil {
		err = json.Unmarshal(header, history)
	}
	if err != nil {
		return nil, fmt.Errorf("header: %w", err)
	}
	if err := history.readOperations(reader, isFirstFormat); err != nil {
		return nil, fmt.Errorf("block after %d operations: %w", len(history.Operations), err)
	}
	if _, err := reader.ReadByte(); err == nil {
		return nil, errors.New("data follows the last block, expected one history per file")
	}
	if err := history.validate(); err != nil {
		return nil, err
	}
	return history, nil
}

func (h *History) readOperations(reader io.Reader, isFirstFormat bool) error {
	var buffer []byte
	var operations block
	var decoded codec.Value = &operations
	if isFirstFormat {
		decoded = (*firstFormatBlock)(&operations)
	}
	for {
		var length uint32
		if err := binary.Read(reader, binary.BigEndian, &length); err != nil || length == 0 {
			return err
		}
		if length > maxBlockBytes {
			return fmt.Errorf("length is %d, expected at most %d", length, maxBlockBytes)
		}
		buffer = slices.Grow(buffer[:0], int(length))[:length]
		if _, err := io.ReadFull(reader, buffer); err != nil {
			return err
		}
		if err := codec.Decode(buffer, decoded); err != nil {
			return err
		}
		h.Operations = append(h.Operations, operations...)
	}
}

// validate checks every value that the checker uses as an index or a divisor.
func (h *History) validate() error {
	if h.Replicas < 1 {
		return fmt.Errorf("the replica count is %d, expected at least 1", h.Replicas)
	}
	if h.ShardIndex < 0 || h.ShardIndex >= h.ShardCount {
		return fmt.Errorf("the shard index is %d, expected 0 to %d", h.ShardIndex, h.ShardCount-1)
	}
	isUndeclared := func(index int) bool { return index < 0 || index >= len(h.Lineage) }
	for _, declaration := range h.Lineage {
		if length := len(declaration.PublicKey); length != 0 && length != len(certificate.PublicKey{}) {
			return fmt.Errorf("lineage ID %q has a public key of %d bytes, expected 32", declaration.ID, length)
		}
		if slices.ContainsFunc(declaration.Parents, isUndeclared) {
			return fmt.Errorf("lineage ID %q has an undeclared parent among %v", declaration.ID, declaration.Parents)
		}
	}
	for _, committee := range h.Committees {
		if len(committee.Members) > certificate.MaxMembers || slices.ContainsFunc(committee.Members, isUndeclared) {
			return fmt.Errorf("committee %q has members %v, expected at most %d declared signers",
				committee.Name, committee.Members, certificate.MaxMembers)
		}
	}
	for _, revocation := range h.Revocations {
		if isUndeclared(revocation.Lineage) {
			return fmt.Errorf("a revocation has lineage index %d, expected 0 to %d", revocation.Lineage, len(h.Lineage)-1)
		}
	}
	for index := range h.Operations {
		o := &h.Operations[index]
		var committee *Committee
		if int(o.Committee) < len(h.Committees) {
			committee = &h.Committees[o.Committee]
		}
		if err := o.validate(committee); err != nil {
			return fmt.Errorf("operation %d %w", index, err)
		}
	}
	return nil
}

// validate takes nil for an unknown committee.
func (o *Operation) validate(committee *Committee) error {
	if committee == nil || o.Kind >= kindCount {
		return fmt.Errorf("has an unknown committee (%d) or kind (%d)", o.Committee, o.Kind)
	}
	members := o.Valid | o.Forged | o.getEligible() | o.getAccused() | o.InvalidSignature
	if count := len(committee.Members); members>>count != 0 {
		return fmt.Errorf("names members %s of a committee of %d", members, count)
	}
	return nil
}
