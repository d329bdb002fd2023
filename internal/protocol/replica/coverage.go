package replica

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const coverageVersion = 1

var coverageKey = storage.Key{Space: host.SpaceRefill, Round: 1}

// exportSet is ascending. It is replaced, never modified.
type exportSet []wire.ExportID

// addExports returns the highest maxExportCount of both sets.
func (s exportSet) addExports(added ...wire.ExportID) exportSet {
	union := slices.Compact(slices.Sorted(slices.Values(slices.Concat(s, added))))
	return union[max(0, len(union)-maxExportCount):]
}

func (s exportSet) intersect(other exportSet) exportSet {
	if slices.Equal(s, other) {
		return s
	}
	return slices.DeleteFunc(slices.Clone(s), func(id wire.ExportID) bool { return !slices.Contains(other, id) })
}

// coverage has the exports that this store covers: it has joined all of their records. That is a fact about
// its content, which no revert of another owner can falsify. A complete copy of a log passes it on.
type coverage struct {
	covered exportSet
	// created has the exports of this log.
	created exportSet
	// end is a position before which the log has the records of covered.
	end storage.Position
}

func (s *coverage) Code(c *codec.Coder) {
	codec.Version(c, coverageVersion)
	codec.Slice(c, (*[]wire.ExportID)(&s.covered), (*wire.ExportID).Code)
	codec.Slice(c, (*[]wire.ExportID)(&s.created), (*wire.ExportID).Code)
}

// saveCoverage also causes a report, after which the peers copy up to the new end.
func (r *Replica) saveCoverage() {
	r.host.Put(coverageKey, 0, &r.coverage)
	r.coverage.end = r.host.Store.GetEnd()
}

func (r *Replica) addCovered(exports ...wire.ExportID) {
	if len(exports) == 0 || slices.Equal(exports, r.coverage.covered) {
		return
	}
	if union := r.coverage.covered.addExports(exports...); !slices.Equal(union, r.coverage.covered) {
		r.coverage.covered = union
		r.saveCoverage()
	}
}

// hasOmittedRecords reports whether the store lacks records that its cursors have passed.
func (r *Replica) hasOmittedRecords() bool {
	return r.skippedOrphans != skippedOrphans{} || len(r.repair.lost) > 0
}

func (r *Replica) listCovered() exportSet {
	if r.hasOmittedRecords() {
		return nil
	}
	return r.coverage.covered
}

// getCoverageEnd returns how far a peer must copy this log to cover listCovered.
func (r *Replica) getCoverageEnd() storage.Position {
	if len(r.listCovered()) == 0 {
		return 0
	}
	return max(r.coverage.end, r.repair.end)
}

// forgetCoverage must precede each reset of a cursor, because the store may lack the records that it had passed.
func (r *Replica) forgetCoverage() {
	r.endRefill()
	if len(r.coverage.covered)+len(r.coverage.created) > 0 {
		r.coverage = coverage{}
		r.saveCoverage()
	}
}
