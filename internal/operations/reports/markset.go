package reports

import (
	"bufio"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/record"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	// markPartitionCount keeps a partition of a busy group's day, 30 million keys, near 150 MiB.
	markPartitionCount = 128
	// maxBufferedMarkCount covers several pages, so that most marks are joined with the other owners' before they are written.
	maxBufferedMarkCount = 32 << 10
	partitionBufferSize  = 32 << 10
)

// MarkSet joins the marks that several owners have for one digest. They need not fit in memory: beyond
// maxBufferedMarkCount, it partitions them by key into temporary files, and joins one file at a time.
type MarkSet struct {
	Directory  string
	buffered   joinedMarks
	partitions [markPartitionCount]*markPartition
	hasFiles   bool
	// err is the first failure of add.
	err error
}

// joinedMarks has one mark per digest, with the earliest time and client, and all members and signatures.
type joinedMarks map[markID]*qcmeshv1.EpochMark

func (j joinedMarks) add(mark *qcmeshv1.EpochMark) error {
	if expected := bitset.Set(mark.SignerBits).Count() * ed25519.SignatureSize; len(mark.Signatures) != expected {
		return fmt.Errorf("the mark of round %d has %d bytes of signatures, expected %d", mark.Round, len(mark.Signatures), expected)
	}
	joinSignatures(mark, j[getMarkID(mark)])
	joinMark(j, mark)
	return nil
}

func (j joinedMarks) visitInOrder(visit func(*qcmeshv1.EpochMark) error) error {
	for _, id := range slices.SortedFunc(maps.Keys(j), func(a, b markID) int {
		return cmp.Or(cmp.Compare(a.epochID, b.epochID), cmp.Compare(a.round, b.round), cmp.Compare(a.digest, b.digest))
	}) {
		if err := visit(j[id]); err != nil {
			return err
		}
	}
	return nil
}

type markPartition struct {
	file   *os.File
	writer *bufio.Writer
}

type markID struct {
	epochID uint32
	round   uint64
	digest  string
}

func (s *MarkSet) AddPage(_ int, page *qcmeshv1.ScanMarksResponse) {
	for _, mark := range page.EpochMarks {
		s.add(mark)
	}
}

func (s *MarkSet) add(mark *qcmeshv1.EpochMark) {
	if s.buffered == nil {
		s.buffered = joinedMarks{}
	}
	if s.err == nil {
		s.err = s.buffered.add(mark)
	}
	if len(s.buffered) >= maxBufferedMarkCount {
		s.writeBuffered()
	}
}

func (s *MarkSet) writeBuffered() {
	for _, mark := range s.buffered {
		s.writeMark(mark)
	}
	s.buffered, s.hasFiles = nil, true
}

func (s *MarkSet) writeMark(mark *qcmeshv1.EpochMark) {
	// Fibonacci hashing also spreads rounds that are multiples of the partition count.
	index := (mark.Round + uint64(mark.EpochId)<<32) * 0x9e3779b97f4a7c15 >> 32 % markPartitionCount
	if s.err == nil && s.partitions[index] == nil {
		s.partitions[index], s.err = createMarkPartition(s.Directory)
	}
	if s.err == nil {
		_, s.err = protodelim.MarshalTo(s.partitions[index].writer, mark)
	}
}

// createMarkPartition unlinks the file at once, so that no exit leaves its content behind.
func createMarkPartition(directory string) (*markPartition, error) {
	file, err := os.CreateTemp(directory, "."+ExportPrefix+"partition")
	if err != nil {
		return nil, err
	}
	return &markPartition{file, bufio.NewWriterSize(file, partitionBufferSize)}, os.Remove(file.Name())
}

// VisitJoined calls visit once per digest, with the earliest time and client, and all members and signatures.
func (s *MarkSet) VisitJoined(visit func(*qcmeshv1.EpochMark) error) error {
	if s.err == nil && !s.hasFiles {
		return s.buffered.visitInOrder(visit)
	}
	if s.writeBuffered(); s.err != nil {
		return s.err
	}
	for _, partition := range s.partitions {
		if partition == nil {
			continue
		}
		joined, err := partition.readJoined()
		if err == nil {
			err = joined.visitInOrder(visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *markPartition) readJoined() (joinedMarks, error) {
	if err := p.writer.Flush(); err != nil {
		return nil, err
	}
	if _, err := p.file.Seek(0, io.SeekStart); err != nil {
		return nil, err
	}
	joined := joinedMarks{}
	for reader := bufio.NewReaderSize(p.file, partitionBufferSize); ; {
		mark := new(qcmeshv1.EpochMark)
		if err := protodelim.UnmarshalFrom(reader, mark); errors.Is(err, io.EOF) {
			return joined, nil
		} else if err != nil {
			return nil, err
		}
		if err := joined.add(mark); err != nil {
			return nil, err
		}
	}
}

func getMarkID(mark *qcmeshv1.EpochMark) markID {
	return markID{mark.EpochId, mark.Round, string(mark.HeadDigest)}
}

// GetStatements returns the signatures of mark, which may be nil, without their digest.
func GetStatements(mark *qcmeshv1.EpochMark) *record.StatementSet {
	return &record.StatementSet{Members: bitset.Set(mark.GetSignerBits()), Signatures: mark.GetSignatures()}
}

// joinSignatures adds those of other, which may be nil, to mark.
func joinSignatures(mark, other *qcmeshv1.EpochMark) {
	joined := record.Record{Sets: []record.StatementSet{*GetStatements(mark)}}
	joined.JoinSet(GetStatements(other))
	mark.SignerBits, mark.Signatures = uint32(joined.Sets[0].Members), joined.Sets[0].Signatures
}

// joinMark stores mark in joined, with the earliest time and client, and all members.
func joinMark(joined map[markID]*qcmeshv1.EpochMark, mark *qcmeshv1.EpochMark) {
	id := getMarkID(mark)
	if known := joined[id]; known != nil {
		mark.MemberBits |= known.MemberBits
		if known.UnixTimeMs <= mark.UnixTimeMs {
			mark.UnixTimeMs, mark.Client = known.UnixTimeMs, known.Client
		}
	}
	joined[id] = mark
}

func (s *MarkSet) Close() {
	for _, partition := range s.partitions {
		if partition != nil {
			partition.file.Close()
		}
	}
}

// ExportPrefix starts the names of an export, and of its temporary files after a dot.
const ExportPrefix = "acceptances-"
