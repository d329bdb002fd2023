package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
)

const (
	segmentNameFormat  = "%016x-%016x.log"
	sequentialReadSize = 256 << 10
)

// segment is one file of the log. The record at position p is at file offset p - base.
type segment struct {
	base  Position
	end   Position // End of the last record known to be durable in the file, or base.
	salt  uint64
	holes []hole // Ascending.
	file  File
}

// hole is a range of a segment in which recovery found neither a valid record nor padding.
type hole struct{ start, end Position }

func (s *segment) getName() string { return fmt.Sprintf(segmentNameFormat, s.base, s.salt) }

func parseSegmentName(name string) (parsed segment, valid bool) {
	_, err := fmt.Sscanf(name, segmentNameFormat, &parsed.base, &parsed.salt)
	parsed.end = parsed.base
	return parsed, err == nil && parsed.getName() == name && parsed.base < maxPosition/2
}

// segmentList is ascending, and has at least one segment.
type segmentList []segment

// findIndex selects the first segment that ends after position, or else the last one.
func (l segmentList) findIndex(position Position) int {
	return sort.Search(len(l)-1, func(i int) bool { return l[i].end > position })
}

// selectRange returns the segments that may have records from start to end.
func (l segmentList) selectRange(start, end Position) []segment {
	rest := l[l.findIndex(start):]
	return rest[:sort.Search(len(rest), func(i int) bool { return rest[i].base >= end })]
}

// measureRange returns the bytes that the segments have from start to end.
func (l segmentList) measureRange(start, end Position) (size Position) {
	for _, source := range l.selectRange(start, end) {
		size += max(min(source.end, end), start) - max(source.base, start)
	}
	return size
}

// hasRecord reports whether the record that was written at position is still there. The last segment counts as unbounded.
func (l segmentList) hasRecord(position Position) bool {
	source := &l[l.findIndex(position)]
	return position >= source.base &&
		!slices.ContainsFunc(source.holes, func(skipped hole) bool { return skipped.start <= position && position < skipped.end })
}

// segmentReader reads and verifies the records of a segment, from position up to segment.end.
type segmentReader struct {
	segment     segment
	position    Position
	mode        readMode
	readSize    int // Least number of bytes to request from the file at once.
	buffer      []byte
	bufferStart Position
}

func newSegmentReader(source segment, from Position) *segmentReader {
	return &segmentReader{segment: source, position: max(from, source.base), readSize: sequentialReadSize}
}

// reset points the reader at another segment and keeps its memory.
func (r *segmentReader) reset(source segment, from Position, readSize int) {
	*r = segmentReader{segment: source, position: max(from, source.base), readSize: readSize, buffer: r.buffer[:0]}
}

func (r *segmentReader) isBuffered(length int) bool {
	return r.position >= r.bufferStart && r.position+Position(length) <= r.bufferStart+Position(len(r.buffer))
}

// peekBytes returns length bytes at the current position, or fewer at the end of the segment or file.
func (r *segmentReader) peekBytes(length int) ([]byte, error) {
	if !r.isBuffered(length) {
		// A hole may have unreadable sectors, so the read ends before it.
		end := r.segment.end
		if next, found := r.findHole(); found {
			end = min(end, next.start)
		}
		size := min(Position(max(length, r.readSize)), end-min(r.position, end))
		var err error
		r.bufferStart = r.position
		r.buffer, err = r.mode.read(r.segment.file, resizeBuffer(r.buffer, int(size)), int64(r.position-r.segment.base))
		if errors.Is(err, ErrCorrupt) {
			err = attributeDamage(r.segment.getName(), err)
		}
		if err != nil {
			return nil, err
		}
	}
	data := r.buffer[r.position-r.bufferStart:]
	length = min(length, len(data))
	return data[:length:length], nil
}

// probeRecord consumes the record at the current position, if there is a valid one.
func (r *segmentReader) probeRecord() (result record, valid bool, err error) {
	data, err := r.peekBytes(headerSize)
	if err != nil || len(data) < headerSize {
		return record{}, false, err
	}
	header, valid := decodeHeader(data, r.segment.salt, r.position)
	if !valid {
		return record{}, false, nil
	}
	data, err = r.peekBytes(header.getSize())
	if err != nil || len(data) < header.getSize() || !verifyValue(data) {
		return record{}, false, err
	}
	r.position = header.getEnd()
	return record{entry: header, tag: data[0], value: data[headerSize:]}, true, nil
}

// skipToNextTag advances by one byte, and then past the buffered bytes with which no record can start.
func (r *segmentReader) skipToNextTag() {
	if r.position++; r.isBuffered(0) {
		rest := r.buffer[r.position-r.bufferStart:]
		if index := slices.IndexFunc(rest, isRecordTag); index >= 0 {
			rest = rest[:index]
		}
		r.position += Position(len(rest))
	}
}

// readRecord consumes the record at the current position. Its value is valid until the next read.
func (r *segmentReader) readRecord() (record, error) {
	result, valid, err := r.probeRecord()
	if err == nil && !valid {
		name := r.segment.getName()
		err = attributeDamage(name, newCorruptionError("no valid record at offset %d of %s", r.position-r.segment.base, name))
	}
	return result, err
}

// readNext is readRecord after any padding and holes. It returns io.EOF at the end of the segment.
// After ErrCorrupt, position is the start of the damage.
func (r *segmentReader) readNext() (record, error) {
	if err := r.skipToRecord(); err != nil {
		return record{}, err
	}
	if r.position >= r.segment.end {
		return record{}, io.EOF
	}
	return r.readRecord()
}

// readNextValid is readNext that searches past damage, and returns the range that it skipped.
func (r *segmentReader) readNextValid() (result record, skipped hole, err error) {
	result, err = r.readNext()
	if !errors.Is(err, ErrCorrupt) {
		return result, hole{}, err
	}
	for start := r.position; r.position+headerSize <= r.segment.end; r.skipToNextTag() {
		if result, valid, err := r.probeRecord(); valid || err != nil {
			return result, hole{start, result.position}, err
		}
	}
	return record{}, hole{}, io.EOF
}

// visitRecords calls visit for each remaining record, up to the first error.
func (r *segmentReader) visitRecords(visit func(record) error) error {
	for {
		next, err := r.readNext()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(next)
		}
		if err != nil {
			return err
		}
	}
}

// findHole returns the first hole that ends after the current position.
func (r *segmentReader) findHole() (next hole, found bool) {
	holes := r.segment.holes
	index := sort.Search(len(holes), func(i int) bool { return holes[i].end > r.position })
	if index == len(holes) {
		return hole{}, false
	}
	return holes[index], true
}

func (r *segmentReader) skipToRecord() error {
	r.skipHole()
	if err := r.skipPadding(); err != nil {
		return err
	}
	r.skipHole()
	return nil
}

func (r *segmentReader) skipHole() {
	if next, found := r.findHole(); found && next.start <= r.position {
		r.position = next.end
	}
}

func (r *segmentReader) skipPadding() error {
	for {
		length := minPaddingUnit - int(r.position%minPaddingUnit)
		if r.position+Position(length) > r.segment.end {
			return nil
		}
		data, err := r.peekBytes(length)
		if err != nil || !bytes.Equal(data, padding[:length]) {
			return err
		}
		r.position += Position(length)
	}
}
