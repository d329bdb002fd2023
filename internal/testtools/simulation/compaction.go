package simulation

import (
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// compaction has the facts that were stored before the prune of all rounds of an epoch.
type compaction struct {
	committee string
	epoch     uint64
	stored    facts
}

func (k *checker) observePrunes(prunes []registry.Range, storedBefore facts) {
	for _, prune := range prunes {
		if prune.ThroughRound == registry.AllRounds {
			k.compactions = append(slices.Clip(k.compactions), compaction{prune.Committee, prune.Epoch, storedBefore})
		}
	}
}

// getWeighedFacts returns the facts that an answer for key must reflect. Those are all
// stored ones, unless the epoch is compacted. It then accepts nothing, so no barrier
// waits for its owners, and they need later facts only once gossip has delivered them.
func (k *checker) getWeighedFacts(key certificate.Key) facts {
	index := slices.IndexFunc(k.compactions, func(c compaction) bool { return c.committee == key.Committee && c.epoch == key.Epoch })
	if index < 0 || k.isLogDurableEverywhere() {
		return k.stored
	}
	return k.compactions[index].stored
}

func (k *checker) isLogDurableEverywhere() bool {
	last := k.log.Size() - 1
	return !slices.ContainsFunc(k.mesh.listUnretiredNodes(), func(n *node) bool {
		return len(n.disks) > 1 || n.current == nil || !hasEntryAt(k.log, last, n.current.findEntry(last))
	})
}
