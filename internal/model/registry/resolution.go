package registry

import (
	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
)

// Resolution is a Resolve that needs a long traversal of the lineage. Its Run may run on another goroutine.
type Resolution struct {
	*lineage.Traversal
	epoch *Epoch
}

// StartResolution returns nil if Resolve(epoch) is now immediate. Otherwise it returns the same
// Resolution until that is finished, or until an ancestor of a member gets a new parent.
func (t *SignerTable) StartResolution(epoch *Epoch) *Resolution {
	if epoch.relations != nil {
		return nil
	}
	if epoch.resolution == nil {
		var nodes [certificate.MaxMembers]lineage.Node
		var traversal *lineage.Traversal
		if epoch.relations, traversal = t.graph.StartRelate(t.appendMemberNodes(nodes[:0], epoch)); traversal != nil {
			epoch.resolution = &Resolution{traversal, epoch}
		}
	}
	return epoch.resolution
}

// FinishResolution takes the result of a Resolution that has run, unless a new parent has made it obsolete.
func (t *SignerTable) FinishResolution(finished *Resolution) {
	if epoch := finished.epoch; epoch.resolution == finished {
		epoch.relations, epoch.resolution = t.graph.FinishRelate(finished.Traversal), nil
	}
}
