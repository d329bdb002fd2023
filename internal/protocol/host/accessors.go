package host

import (
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/wilhaven/qcmesh/internal/base/pacing"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

// GetID returns this node's ID.
func (h *Host) GetID() topology.NodeID { return h.config.ID }

// GetLayout returns the assignment of nodes to groups and slots.
func (h *Host) GetLayout() topology.Layout { return h.layout }

// GetGroup returns this node's group.
func (h *Host) GetGroup() topology.GroupID { return h.group }

// GetSlot returns this node's index in its group.
func (h *Host) GetSlot() int { return h.slot }

// GetGenesis returns the mesh's genesis.
func (h *Host) GetGenesis() registry.Genesis { return h.config.Genesis }

// GetStore returns the node's key-value log.
func (h *Host) GetStore() Store { return h.config.Store }

// GetEnvironment returns the network and the executor of offloaded work.
func (h *Host) GetEnvironment() Environment { return h.config.Environment }

// GetMachine returns the source of rollback signals.
func (h *Host) GetMachine() Machine { return h.config.Machine }

// GetRandom returns the event loop's random number generator.
func (h *Host) GetRandom() *rand.Rand { return h.config.Random }

// GetLogger returns the node's logger.
func (h *Host) GetLogger() *slog.Logger { return h.config.Logger }

// GetPacing returns Config.Pacing, which may be nil.
func (h *Host) GetPacing() pacing.Policy { return h.config.Pacing }

// GetRegistry returns a read-only view of the State that package logstore appends to.
func (h *Host) GetRegistry() *registry.Reader { return h.registry }

// BindRegistry replaces the empty registry with reader. It must be called at most once, while the node loads.
func (h *Host) BindRegistry(reader *registry.Reader) {
	if h.isRegistryBound {
		panic(fmt.Sprintf("the host of %s already has a registry", h.config.ID))
	}
	h.registry, h.isRegistryBound = reader, true
}
