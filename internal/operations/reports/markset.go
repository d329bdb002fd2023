package reports

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"

	"github.com/wilhaven/qcmesh/certificate"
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

// MarkSet joins the marks that several owners have for one digest, and omits the forged ones. They need not fit in
// memory: beyond maxBufferedMarkCount, it partitions them by key into temporary files, and joins one file at a time.
type MarkSet struct {
	// Directory is empty if all marks stay in memory.
	Directory string
	// Checker checks each distinct unverified mark once.
	Checker    *MarkChecker
	buffered   joinedMarks
	partitions [markPartitionCount]*markPartition
	hasFiles   bool
	// err is the first failure of AddPage.
	err error
}

// joinedMarks has the earliest time and client, and all members and signatures, for each digest.
// An unverified mark is joined only with those that have the same signature bytes.
type joinedMarks struct {
	verified   map[markID]*qcmeshv1.EpochMark
	unverified map[markID][]*qcmeshv1.EpochMark
}

func newJoinedMarks() joinedMarks {
	return joinedMarks{map[markID]*qcmeshv1.EpochMark{}, map[markID][]*qcmeshv1.EpochMark{}}
}

func (j joinedMarks) addPage(page *qcmeshv1.ScanMarksResponse) error {
	for _, mark := range slices.Concat(page.EpochMarks, page.UnverifiedMarks) {
		if expected := bitset.Set(mark.SignerBits).Count() * ed25519.SignatureSize; len(mark.Signatures) != expected || len(mark.HeadDigest) != len(certificate.Digest{}) {
			return fmt.Errorf("the mark of round %d has %d bytes of signatures and a digest of %d, expected %d and %d",
				mark.Round, len(mark.Signatures), len(mark.HeadDigest), expected, len(certificate.Digest{}))
		}
	}
	for _, mark := range page.EpochMarks {
		j.addVerified(mark)
	}
	for _, mark := range page.UnverifiedMarks {
		if mark.SignerBits == 0 {
			return fmt.Errorf("the unverified mark of round %d has no signature, expected at least one", mark.Round)
		}
		j.addUnverified(mark)
	}
	return nil
}

func (j joinedMarks) addVerified(mark *qcmeshv1.EpochMark) {
	id := getMarkID(mark)
	if known := j.verified[id]; known != nil {
		joinSignatures(known, mark)
		joinMark(known, mark)
	} else {
		j.verified[id] = mark
	}
}

func (j joinedMarks) addUnverified(mark *qcmeshv1.EpochMark) {
	id := getMarkID(mark)
	variants := j.unverified[id]
	for _, known := range variants {
		if known.SignerBits == mark.SignerBits && bytes.Equal(known.Signatures, mark.Signatures) {
			joinMark(known, mark)
			return
		}
	}
	j.unverified[id] = append(variants, mark)
}

func (j joinedMarks) visitAuthenticInOrder(checker *MarkChecker, visit func(*qcmeshv1.EpochMark) error) error {
	for _, mark := range checker.selectAuthentic(slices.Concat(slices.Collect(maps.Values(j.unverified))...), j.verified) {
		j.addVerified(mark)
	}
	for _, id := range slices.SortedFunc(maps.Keys(j.verified), func(a, b markID) int {
		return cmp.Or(cmp.Compare(a.epochID, b.epochID), cmp.Compare(a.round, b.round), bytes.Compare(a.digest[:], b.digest[:]))
	}) {
		if err := visit(j.verified[id]); err != nil {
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
	digest  certificate.Digest
}

// AddPage keeps and changes the marks of page. VisitJoined returns its errors.
func (s *MarkSet) AddPage(_ int, page *qcmeshv1.ScanMarksResponse) {
	if s.buffered.verified == nil {
		s.buffered = newJoinedMarks()
	}
	if s.err == nil {
		s.err = s.buffered.addPage(page)
	}
	if s.Directory != "" && len(s.buffered.verified)+len(s.buffered.unverified) >= maxBufferedMarkCount {
		s.writeBuffered()
	}
}

func (s *MarkSet) writeBuffered() {
	for id, mark := range s.buffered.verified {
		s.writeMarks(id, &qcmeshv1.ScanMarksResponse{EpochMarks: []*qcmeshv1.EpochMark{mark}})
	}
	for id, variants := range s.buffered.unverified {
		s.writeMarks(id, &qcmeshv1.ScanMarksResponse{UnverifiedMarks: variants})
	}
	s.buffered, s.hasFiles = joinedMarks{}, true
}

func (s *MarkSet) writeMarks(id markID, page *qcmeshv1.ScanMarksResponse) {
	// Fibonacci hashing also spreads rounds that are multiples of the partition count.
	index := (id.round + uint64(id.epochID)<<32) * 0x9e3779b97f4a7c15 >> 32 % markPartitionCount
	if s.err == nil && s.partitions[index] == nil {
		s.partitions[index], s.err = createMarkPartition(s.Directory)
	}
	if s.err == nil {
		_, s.err = protodelim.MarshalTo(s.partitions[index].writer, page)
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

// VisitJoined calls visit once per digest that has an authentic mark, with the earliest time and client, and all members and signatures.
func (s *MarkSet) VisitJoined(visit func(*qcmeshv1.EpochMark) error) error {
	if s.err == nil && !s.hasFiles {
		return s.buffered.visitAuthenticInOrder(s.Checker, visit)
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
			err = joined.visitAuthenticInOrder(s.Checker, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *markPartition) readJoined() (joinedMarks, error) {
	joined := newJoinedMarks()
	if err := p.writer.Flush(); err != nil {
		return joined, err
	}
	if _, err := p.file.Seek(0, io.SeekStart); err != nil {
		return joined, err
	}
	for reader := bufio.NewReaderSize(p.file, partitionBufferSize); ; {
		page := new(qcmeshv1.ScanMarksResponse)
		if err := protodelim.UnmarshalFrom(reader, page); errors.Is(err, io.EOF) {
			return joined, nil
		} else if err != nil {
			return joined, err
		}
		if err := joined.addPage(page); err != nil {
			return joined, err
		}
	}
}

func getMarkID(mark *qcmeshv1.EpochMark) markID {
	return markID{mark.EpochId, mark.Round, certificate.Digest(mark.HeadDigest)}
}

// GetStatements returns the signatures of mark, which may be nil.
func GetStatements(mark *qcmeshv1.EpochMark) *record.StatementSet {
	set := &record.StatementSet{Members: bitset.Set(mark.GetSignerBits()), Signatures: mark.GetSignatures()}
	copy(set.Digest[:], mark.GetHeadDigest())
	return set
}

// joinSignatures adds those of other to mark.
func joinSignatures(mark, other *qcmeshv1.EpochMark) {
	joined := record.Record{Sets: []record.StatementSet{*GetStatements(mark)}}
	joined.JoinSet(GetStatements(other))
	mark.SignerBits, mark.Signatures = uint32(joined.Sets[0].Members), joined.Sets[0].Signatures
}

// joinMark gives mark the members of other and, if they are earlier, its time and client.
func joinMark(mark, other *qcmeshv1.EpochMark) {
	if mark.MemberBits |= other.MemberBits; other.UnixTimeMs < mark.UnixTimeMs {
		mark.UnixTimeMs, mark.Client = other.UnixTimeMs, other.Client
	}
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
