package wire

import "github.com/wilhaven/qcmesh/internal/base/reuse"

// Queue is a FIFO of encoded messages in one reusable buffer. The zero value is empty.
type Queue struct {
	data []byte
	// ends has the offset in data at which each message ends.
	ends []int
}

// Push appends a copy of message.
func (q *Queue) Push(message Encoded) {
	q.data = append(q.data, message...)
	q.ends = append(q.ends, len(q.data))
}

// Len returns the number of messages.
func (q *Queue) Len() int { return len(q.ends) }

// At returns the message at index. It is valid until the next Drop.
func (q *Queue) At(index int) Encoded { return q.data[q.getStart(index):q.ends[index]] }

func (q *Queue) getStart(index int) int {
	if index == 0 {
		return 0
	}
	return q.ends[index-1]
}

// Drop removes the first count messages.
func (q *Queue) Drop(count int) {
	start := q.getStart(count)
	q.data = reuse.Trim(append(q.data[:0], q.data[start:]...), len(q.data))
	q.ends = append(q.ends[:0], q.ends[count:]...)
	for index := range q.ends {
		q.ends[index] -= start
	}
}
