package history

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/outputfile"
)

const (
	summaryFormatLine = "qcmesh/summary/v1\n"
	// maxSummaryBytes and maxSummaryIndex bound what a corrupt file can make a reader allocate.
	maxSummaryBytes = 1 << 30
	maxSummaryIndex = 1 << 21
)

// SummaryFormat recognizes a summary by its first line.
var SummaryFormat = outputfile.Format{Name: "a summary of a history", Recognize: func(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return readSummaryFormatLine(bufio.NewReader(file))
}}

func readSummaryFormatLine(reader *bufio.Reader) error {
	if line, _ := reader.ReadSlice('\n'); string(line) != summaryFormatLine {
		return fmt.Errorf("the first line is %.40q, expected %q", line, summaryFormatLine)
	}
	return nil
}

// Write writes the summary in the file format.
func (s *Summary) Write(output io.Writer) error {
	if _, err := io.WriteString(output, summaryFormatLine); err != nil {
		return err
	}
	compressor, err := gzip.NewWriterLevel(output, gzip.BestCompression)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(compressor).Encode(s), compressor.Close())
}

// ReadSummaryFiles reads and validates the summaries at paths.
func ReadSummaryFiles(paths []string) ([]*Summary, error) {
	summaries := make([]*Summary, len(paths))
	for index, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		summaries[index], err = ReadSummary(file)
		if err := errors.Join(err, file.Close()); err != nil {
			return nil, fmt.Errorf("summary %s: %w", path, err)
		}
	}
	return summaries, nil
}

// ReadSummary is the inverse of Summary.Write. It rejects truncated and damaged input.
func ReadSummary(input io.Reader) (*Summary, error) {
	reader := bufio.NewReader(input)
	if err := readSummaryFormatLine(reader); err != nil {
		return nil, err
	}
	decompressor, err := gzip.NewReader(reader)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(io.LimitReader(decompressor, maxSummaryBytes))
	if err != nil {
		return nil, err
	}
	return decodeSummary(content)
}

func decodeSummary(content []byte) (*Summary, error) {
	summary := new(Summary)
	if err := json.Unmarshal(content, summary); err != nil {
		return nil, err
	}
	return summary, summary.validate()
}

func isInvalidIndex(index int) bool { return index < 0 || index >= maxSummaryIndex }

// validate checks every value that MergeSummaries uses as an index.
func (s *Summary) validate() error {
	if isInvalidIndex(s.ShardIndex) || s.ShardIndex >= s.ShardCount {
		return fmt.Errorf("the shard index is %d, expected 0 to %d", s.ShardIndex, min(s.ShardCount, maxSummaryIndex)-1)
	}
	if len(s.Kinds) > int(kindCount) {
		return fmt.Errorf("the summary has %d kinds of request, expected at most %d", len(s.Kinds), kindCount)
	}
	for _, tally := range slices.Concat(s.Timeline, s.AffectedTimeline, slices.Concat(s.GroupTimelines...), s.Kinds, Tallies{{Histogram: s.SendLag}}) {
		if err := tally.validate(); err != nil {
			return err
		}
	}
	for _, times := range s.Equivocators {
		if isInvalidIndex(times.Signer) {
			return fmt.Errorf("an equivocator has lineage index %d, expected 0 to %d", times.Signer, maxSummaryIndex-1)
		}
	}
	return s.validateSharedKeys()
}

func (s *Summary) validateSharedKeys() error {
	committees := make(map[uint32]*Committee)
	for _, shared := range s.SharedCommittees {
		count := len(shared.Members)
		if isInvalidIndex(int(shared.Index)) || count > certificate.MaxMembers || count != len(shared.Relations) || slices.ContainsFunc(shared.Members, isInvalidIndex) {
			return fmt.Errorf("committee %d has members %v and %d relations, expected at most %d of each, and indexes below %d",
				shared.Index, shared.Members, len(shared.Relations), certificate.MaxMembers, maxSummaryIndex)
		}
		committees[shared.Index] = &shared.Committee
	}
	for index, operation := range s.SharedOperations {
		if err := operation.validate(committees[operation.Committee]); err != nil {
			return fmt.Errorf("operation %d %w", index, err)
		}
	}
	return nil
}
