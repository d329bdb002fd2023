package simulation

import (
	"bytes"
	"time"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/protocol/host"
	"github.com/wilhaven/qcmesh/internal/protocol/registrylog"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/storage"
)

// findEntry returns the registry log entry at index, or nil.
func (i *image) findEntry(index uint64) []byte {
	var entry registrylog.StoredEntry
	if stored := i.findRecord(storage.Key{Space: host.SpaceRegistryLog, Round: index}); stored != nil {
		if err := codec.Decode(stored.value, &entry); err != nil {
			reportViolation("the disk format", "registry log entry %d: %v", index, err)
		}
	}
	return entry.Data
}

// hasEntryAt reports whether entry is the one at index of log, which must be longer.
func hasEntryAt(log *registry.State, index uint64, entry []byte) bool {
	return log.CheckpointAt(index).Extend(entry) == log.CheckpointAt(index+1)
}

func (m *mesh) cloneLog(log *registry.State) *registry.State {
	copied, err := registry.LoadSnapshot(m.genesis, log.AppendSnapshot(nil))
	if err != nil {
		reportViolation("snapshots", "%v", err)
	}
	return copied
}

// checkRegistry requires that p, whose log is complete, has every entry on its disk and
// has the state of the checker, whatever snapshot it started from.
func (k *checker) checkRegistry(p *process) {
	if !bytes.Equal(p.verifier.Registry.AppendSnapshot(nil), k.log.AppendSnapshot(nil)) {
		reportViolation("snapshots", "%s derived another state from the registry log", p)
	}
	for index := range k.log.Size() {
		if !hasEntryAt(k.log, index, p.store.findEntry(index)) {
			reportViolation("snapshots", "%s lacks registry log entry %d, which its peers may pull", p, index)
		}
	}
	k.mesh.markIf(startFromSnapshot, p.snapshotSize > 0)
}

// rollOver registers an epoch, and seals and prunes all rounds of one that was in use.
func (w *workload) rollOver() {
	w.registerCommittee()
	key := w.drawUsedKey()
	ranges := []registry.Range{{Committee: key.Committee, Epoch: key.Epoch, ThroughRound: registry.AllRounds}}
	w.sendUpdate(&registry.Update{Seals: ranges, Prunes: ranges})
}

// submitRaceWithoutLog creates evidence that the registry group cannot log in time for the answers.
func (w *workload) submitRaceWithoutLog() {
	outage := w.network.dropPackets(hasType[*wire.Proposal])
	w.schedule(3*time.Second, func() { w.network.removeFilter(outage) })
	w.submitRace()
}
