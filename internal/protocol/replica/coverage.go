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
func (c *copier) saveCoverage() {
	c.host.Put(coverageKey, 0, &c.coverage)
	c.coverage.end = c.host.Store.GetEnd()
}

func (c *copier) addCovered(exports ...wire.ExportID) {
	if len(exports) == 0 || slices.Equal(exports, c.coverage.covered) {
		return
	}
	if union := c.coverage.covered.addExports(exports...); !slices.Equal(union, c.coverage.covered) {
		c.coverage.covered = union
		c.saveCoverage()
	}
}

// hasOmittedRecords reports whether the store lacks records that its cursors have passed.
func (c *copier) hasOmittedRecords() bool {
	return c.skippedOrphans != skippedOrphans{} || len(c.repair.lost) > 0
}

func (c *copier) listCovered() exportSet {
	if c.hasOmittedRecords() {
		return nil
	}
	return c.coverage.covered
}

// getCoverageEnd returns how far a peer must copy this log to cover listCovered.
func (c *copier) getCoverageEnd() storage.Position {
	if len(c.listCovered()) == 0 {
		return 0
	}
	return max(c.coverage.end, c.repair.end)
}

// forgetCoverage must precede each reset of a cursor, because the store may lack the records that it had passed.
func (c *copier) forgetCoverage() {
	c.refill.endRefill()
	if len(c.coverage.covered)+len(c.coverage.created) > 0 {
		c.coverage = coverage{}
		c.saveCoverage()
	}
}
