package replica

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Resume takes the authority's registry.ResumeStatement for this process.
func (r *Replica) Resume(signed authority.Signed) error {
	h := r.host
	var statement registry.ResumeStatement
	if _, err := h.Genesis.Anchor.OpenCurrent(r.log.GetAuthorityChain(), signed, &statement); err != nil {
		return err
	}
	if statement.Group != h.Group || !slices.Contains(statement.BootIDs, uint64(r.boot)) {
		return fmt.Errorf("the statement is for group %d and boot IDs %v, but this node has group %d and boot ID %d",
			statement.Group, statement.BootIDs, h.Group, r.boot)
	}
	return nil
}
