package metadata

import (
	"slices"

	"github.com/wilhaven/qcmesh/internal/model/quorum"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// Observations has the latest report that this node knows of each owner of its group, and of
// each node that it witnesses. They only rise.
type Observations struct {
	store          *Store
	getAddressBook func() *topology.AddressBook
}

// GetObservations returns the view for witnesses. The address book has the reports that retired witnesses held.
func (s *Store) GetObservations(getAddressBook func() *topology.AddressBook) Observations {
	return Observations{s, getAddressBook}
}

// GetObserved returns the latest progress that node is known to have reported.
func (o Observations) GetObserved(node topology.NodeID) wire.Progress {
	floor := o.getAddressBook().GetMinProgress(node)
	observed := wire.Progress{Incarnation: quorum.Incarnation(floor.Incarnation), Position: storage.Position(floor.Position)}
	if index := o.store.findObservation(node); index >= 0 && observed.IsBefore(o.store.state.Observations[index].Progress) {
		return o.store.state.Observations[index].Progress
	}
	return observed
}

// Has reports whether List has an element for node.
func (o Observations) Has(node topology.NodeID) bool { return o.store.findObservation(node) >= 0 }

// List returns the stored observations. The caller must not keep or modify the result.
func (o Observations) List() []wire.Observation { return o.store.state.Observations }

// Join keeps the highest progress of each node. A later write includes the change.
func (o Observations) Join(observations ...wire.Observation) { o.store.joinObservations(observations) }

func (s *Store) findObservation(node topology.NodeID) int {
	return slices.IndexFunc(s.state.Observations, func(o wire.Observation) bool { return o.Node == node })
}

func (s *Store) joinObservations(observations []wire.Observation) {
	for _, observation := range observations {
		switch index := s.findObservation(observation.Node); {
		case index < 0:
			s.state.Observations = append(s.state.Observations, observation)
		case s.state.Observations[index].Progress.IsBefore(observation.Progress):
			s.state.Observations[index] = observation
		default:
			continue
		}
		s.hasUnsavedState = true
	}
}
