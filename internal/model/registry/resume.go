package registry

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// ResumeStatement is the authority's statement that the machines of some running owners were not rolled back, and that
// no other copy of those nodes will start again. It overrides no disk that is known to be stale.
type ResumeStatement struct {
	Group topology.GroupID
	// BootIDs name the processes. Each start and each pause gives a process a new one, so the statement cannot be replayed.
	BootIDs []uint64
	// IsFirstStart states instead that no epoch was ever placed on Group, and for the registry group that the registry log is
	// empty. It vouches for new disks, and for no others.
	IsFirstStart bool
}

// SigningDomain implements authority.Document.
func (*ResumeStatement) SigningDomain() string { return "qcmesh/resume/v1" }

// Code implements codec.Value.
func (s *ResumeStatement) Code(c *codec.Coder) {
	codec.Uint(c, &s.Group)
	codec.Slice(c, &s.BootIDs, func(id *uint64, c *codec.Coder) { codec.Uint64(c, id) })
	c.Bool(&s.IsFirstStart)
}
