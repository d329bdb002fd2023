package meshclient

import (
	"cmp"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// EpochName identifies a committee epoch.
type EpochName struct {
	Committee string `json:"committee"`
	Epoch     uint64 `json:"epoch,string"`
}

func GetEpochName(epoch *registry.Epoch) EpochName {
	return EpochName{Committee: epoch.Name, Epoch: epoch.Number}
}

func (n EpochName) Compare(other EpochName) int {
	return cmp.Or(cmp.Compare(n.Committee, other.Committee), cmp.Compare(n.Epoch, other.Epoch))
}
