package storage

import "io"

// activeFile is the file of a segment that is or was the active one. It serves the records that
// are only in the journal from the log buffer, which keeps them until the file has them.
type activeFile struct {
	File
	base  Position
	store *Store
}

// copyUnwritten fills the part of buffer that the file lacks, and returns the length of the part before it.
func (f activeFile) copyUnwritten(buffer []byte, offset int64) (fileLength int, isFilled bool) {
	s, start := f.store, f.base+Position(offset)
	end := start + Position(len(buffer))
	if end <= alignToSector(s.getWrittenEnd()) {
		return len(buffer), true
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	split := min(max(start, alignToSector(s.getWrittenEnd())), end)
	if split < end && end > s.getDurable() {
		return 0, false
	}
	for _, records := range s.buffer.appendExtents(nil, split, end) {
		copy(buffer[records.start-start:], records.data)
	}
	return int(split - start), true
}

func (f activeFile) ReadAt(buffer []byte, offset int64) (int, error) {
	fileLength, isFilled := f.copyUnwritten(buffer, offset)
	if !isFilled {
		return 0, io.EOF
	}
	if fileLength > 0 {
		if count, err := f.File.ReadAt(buffer[:fileLength], offset); err != nil {
			return count, err
		}
	}
	return len(buffer), nil
}

func (f activeFile) ReadCachedAt(buffer []byte, offset int64) bool {
	fileLength, isFilled := f.copyUnwritten(buffer, offset)
	return isFilled && (fileLength == 0 || f.File.ReadCachedAt(buffer[:fileLength], offset))
}
