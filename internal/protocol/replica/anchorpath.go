package replica

import (
	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/storage"
)

const anchorPathUseVersion = 1

var anchorPathUseKey = storage.Key{Space: host.SpaceReplica, Round: 16}

// anchorPathUse says whether the disk's last start had an anchorPath. A backup of the disk passes that on to a replacement.
type anchorPathUse struct{ hasAnchorPath bool }

func (u *anchorPathUse) Code(c *codec.Coder) {
	codeVersion(c, anchorPathUseVersion)
	c.Bool(&u.hasAnchorPath)
}

// loadAnchorPathUse checks a replacement against its disk. Any other node updates the record.
func (r *Replica) loadAnchorPathUse() {
	h, stored := r.host, new(anchorPathUse)
	h.Load(anchorPathUseKey, stored)
	if r.isAnchorPathUnchecked() {
		r.checkAnchorPath(stored.hasAnchorPath)
	} else if stored.hasAnchorPath != h.HasAnchorPath {
		h.PutUnreported(anchorPathUseKey, 0, &anchorPathUse{h.HasAnchorPath})
	}
}

// checkAnchorPath makes the check that `topology replace` could not make without a ready majority.
func (r *Replica) checkAnchorPath(isAnchorPathUsed bool) {
	if isAnchorPathUsed && r.isAnchorPathUnchecked() && !r.recovery.isFencing {
		r.anchor.lacksPath = true
	}
}

// isAnchorPathUnchecked holds until the first activation on a replacement's machine, whatever disk and anchor a backup has given it.
// Its anchor is not written until then, so the machine takes the first write for the end of the check.
func (r *Replica) isAnchorPathUnchecked() bool {
	return r.host.IsAnchorPathUnknown && !r.host.HasAnchorPath && r.state.Recovering && !r.anchor.hasBegunWrite
}
