package record

import "cmp"

// Stamp is the time and the client of an endorsement.
type Stamp struct {
	UnixMilli uint64
	Client    string
}

func (s Stamp) isBefore(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.UnixMilli, other.UnixMilli), cmp.Compare(s.Client, other.Client)) < 0
}

func (m *Mark) getStamp() Stamp { return Stamp{m.UnixMilli, m.Client} }

// JoinReported lowers Reported to stamp, unless that is zero, and reports whether the mark changed.
func (m *Mark) JoinReported(stamp Stamp) bool {
	if stamp == (Stamp{}) || m.Reported != (Stamp{}) && !stamp.isBefore(m.Reported) {
		return false
	}
	m.Reported = stamp
	return true
}

// ReportLeastStamp sets both stamps of the mark to the lesser one. It is for a reader's join of the owners' marks.
// An owner keeps its own stamp, because retention needs the latest one.
func (m *Mark) ReportLeastStamp() {
	m.JoinReported(m.getStamp())
	m.UnixMilli, m.Client = m.Reported.UnixMilli, m.Reported.Client
}
