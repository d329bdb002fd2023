package report

import (
	"bufio"
	"container/heap"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

const (
	// markRunLength is several pages, so that nearly all copies of a mark are joined before it is written.
	markRunLength = 64 << 10
	// The readers of a markSet's runs share mergeBufferBytes, unless each would get less than minRunBufferBytes.
	mergeBufferBytes  = 16 << 20
	minRunBufferBytes = 4 << 10
)

// markSet joins marks that need not fit in memory. Whenever its table has runLength marks, it
// writes them to a temporary file as a sorted run. A mark there is a length byte and its encoding.
type markSet struct {
	directory string
	runLength int
	table     *markTable

	file     *os.File // nil before the first run
	fileSize int64
	runs     []*io.SectionReader
	buffer   []byte
}

func newMarkSet(directory string, runLength int) *markSet {
	return &markSet{directory: directory, runLength: runLength, table: newMarkTable()}
}

func (s *markSet) addPage(page *qcmeshv1.ScanMarksResponse) error {
	for _, mark := range page.EpochMarks {
		if err := s.table.addMark(mark); err != nil {
			return err
		}
		if s.table.countMarks() == s.runLength {
			if err := s.writeRun(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *markSet) writeRun() (err error) {
	if s.file == nil {
		if s.file, err = os.CreateTemp(s.directory, "."+exportPrefix+"runs"); err != nil {
			return err
		}
		// The file is unlinked at once, so that no exit leaves its content behind.
		if err := os.Remove(s.file.Name()); err != nil {
			return err
		}
	}
	var coder codec.Coder
	marks, encoded := s.table.drainMarks(), s.buffer[:0]
	for index := range marks {
		start := len(encoded)
		encoded = coder.Append(append(encoded, 0), &marks[index])
		encoded[start] = byte(len(encoded) - start - 1)
	}
	s.runs = append(s.runs, io.NewSectionReader(s.file, s.fileSize, int64(len(encoded))))
	s.buffer, s.fileSize = encoded, s.fileSize+int64(len(encoded))
	_, err = s.file.Write(encoded)
	return err
}

// visitJoined calls visit once per digest, in the order of their IDs. Only close may follow it.
func (s *markSet) visitJoined(visit func(mark *joinedMark, client string) error) error {
	if s.file != nil {
		if err := s.writeRun(); err != nil {
			return err
		}
		return s.mergeRuns(visit)
	}
	marks := s.table.drainMarks()
	for index := range marks {
		if err := visit(&marks[index], s.table.getClient(&marks[index])); err != nil {
			return err
		}
	}
	return nil
}

func (s *markSet) mergeRuns(visit func(mark *joinedMark, client string) error) error {
	var cursors runCursorHeap
	for _, run := range s.runs {
		cursor := &runCursor{reader: bufio.NewReaderSize(run, max(mergeBufferBytes/len(s.runs), minRunBufferBytes))}
		if hasMark, err := cursor.readMark(); err != nil {
			return err
		} else if hasMark {
			heap.Push(&cursors, cursor)
		}
	}
	var joined joinedMark
	for len(cursors) > 0 {
		for joined = cursors[0].mark; len(cursors) > 0 && cursors[0].mark.markID == joined.markID; {
			joined.join(&cursors[0].mark)
			if hasMark, err := cursors[0].readMark(); err != nil {
				return err
			} else if hasMark {
				heap.Fix(&cursors, 0)
			} else {
				heap.Pop(&cursors)
			}
		}
		if err := visit(&joined, s.table.getClient(&joined)); err != nil {
			return err
		}
	}
	return nil
}

func (s *markSet) close() {
	if s.file != nil {
		s.file.Close()
	}
}

// runCursor has the current mark of a run.
type runCursor struct {
	mark   joinedMark
	reader *bufio.Reader
	coder  codec.Coder
}

func (c *runCursor) readMark() (hasMark bool, err error) {
	length, err := c.reader.ReadByte()
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	var encoded []byte
	if err == nil {
		encoded, err = c.reader.Peek(int(length))
	}
	if err == nil {
		err = c.coder.Decode(encoded, &c.mark)
	}
	if err != nil {
		return false, fmt.Errorf("read the export's temporary file: %w", err)
	}
	_, err = c.reader.Discard(len(encoded))
	return true, err
}

// runCursorHeap is a heap.Interface with the lowest mark first.
type runCursorHeap []*runCursor

func (h runCursorHeap) Len() int           { return len(h) }
func (h runCursorHeap) Less(i, j int) bool { return h[i].mark.compare(&h[j].mark.markID) < 0 }
func (h runCursorHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runCursorHeap) Push(cursor any)   { *h = append(*h, cursor.(*runCursor)) }

func (h *runCursorHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
