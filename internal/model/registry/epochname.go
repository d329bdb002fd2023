package registry

import (
	"cmp"
)

// EpochName identifies a committee epoch. Unlike an epoch's ID, it stays valid after a restore or a compaction.
type EpochName struct {
	Committee string `json:"committee"`
	Epoch     uint64 `json:"epoch,string"`
}

// GetName returns the epoch's committee and number.
func (e *Epoch) GetName() EpochName { return EpochName{Committee: e.Name, Epoch: e.Number} }

// Compare orders names by committee, and then by epoch.
func (n EpochName) Compare(other EpochName) int {
	return cmp.Or(cmp.Compare(n.Committee, other.Committee), cmp.Compare(n.Epoch, other.Epoch))
}
