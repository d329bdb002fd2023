package certificate

import (
	"fmt"
	"strings"
)

// Group names the verifiers that own a held certificate's key.
type Group struct {
	// ID is the number that `qcmesh status` shows.
	ID uint32
	// UnreachableOwners, such as "node-3", have refused the asker's connections or left its
	// requests unanswered. An owner that answers but cannot vote is not among them.
	UnreachableOwners []string
}

func (g *Group) String() string {
	if len(g.UnreachableOwners) == 0 {
		return fmt.Sprintf("group %d", g.ID)
	}
	return fmt.Sprintf("group %d; unreachable: %s", g.ID, strings.Join(g.UnreachableOwners, ", "))
}
