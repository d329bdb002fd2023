package admin

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/journal"
)

// histories keeps a replay from mixing an abandoned log with the one that the mesh has continued. A backup, a merged journal
// and received-updates/ can each supply both. The log with the higher restore ID is the later one, and it decides what
// two logs can disagree on: which key an ID has, and which groups exist. All other facts of both are replayed.
type histories struct {
	// restoreIDs has the highest restore ID among the logs that have held each update, if a confirmation names one.
	restoreIDs map[journal.UpdateHash]uint64
	// groupCounts has the number of groups with which each confirmed restore has continued.
	groupCounts map[uint64]int
	byID        map[string]keyBinding
	byKey       map[certificate.PublicKey]keyBinding
}

// keyBinding is a declaration of a key that was valid in a log with restoreID.
type keyBinding struct {
	id        string
	publicKey certificate.PublicKey
	restoreID uint64
	path      string
}

// readHistories takes the keys from the updates in paths only, because a replay checks the others against its log.
func readHistories(index *journal.Index, paths []string) (*histories, error) {
	h := &histories{restoreIDs: map[journal.UpdateHash]uint64{}, groupCounts: map[uint64]int{}, byID: map[string]keyBinding{}, byKey: map[certificate.PublicKey]keyBinding{}}
	for marker := range index.Confirmed {
		if id, isKnown := index.ReadRestoreID(marker); isKnown {
			h.restoreIDs[marker.Hash] = max(h.restoreIDs[marker.Hash], id)
		}
	}
	isReplayed := map[string]bool{}
	for _, path := range paths {
		isReplayed[path] = true
	}
	for hash, restoreID := range h.restoreIDs {
		path := filepath.Join(index.Directory, index.UpdateNames[hash])
		if restoreID == 0 || index.UpdateNames[hash] == "" || !isReplayed[path] && journal.IsRoutineUpdateFile(path) {
			continue
		}
		entry, update, err := index.ReadEntry(path)
		if err != nil {
			return nil, err
		}
		if entry.RestoreID != 0 && update.GroupCount != 0 {
			h.groupCounts[entry.RestoreID] = update.GroupCount
		}
		if isReplayed[path] && len(update.Lineage) > 0 && index.WasApplied(hash) {
			h.addKeys(update.Lineage, restoreID, path)
		}
	}
	return h, nil
}

func (h *histories) addKeys(declarations []registry.Declaration, restoreID uint64, path string) {
	for _, declaration := range declarations {
		if !declaration.HasPublicKey() {
			continue
		}
		binding := keyBinding{declaration.ID, declaration.PublicKey, restoreID, path}
		if restoreID > h.byID[binding.id].restoreID {
			h.byID[binding.id] = binding
		}
		if restoreID > h.byKey[binding.publicKey].restoreID {
			h.byKey[binding.publicKey] = binding
		}
	}
}

// checkKeysCurrent fails if update would add a key to state that a later log has given another ID, or whose ID has another key there.
func (h *histories) checkKeysCurrent(state *registry.State, hash journal.UpdateHash, update *registry.Update) error {
	for _, declaration := range update.Lineage {
		if _, isRegistered := state.Signers.FindSignerID(declaration.PublicKey); isRegistered || !declaration.HasPublicKey() {
			continue
		}
		for _, later := range []keyBinding{h.byID[declaration.ID], h.byKey[declaration.PublicKey]} {
			if later.restoreID > h.restoreIDs[hash] && (later.id != declaration.ID || later.publicKey != declaration.PublicKey) {
				return fmt.Errorf("it gives %q the key %s, but its log was abandoned, and %s has since given %q the key %s",
					declaration.ID, declaration.PublicKey, later.path, later.id, later.publicKey)
			}
		}
	}
	return nil
}

// omitAbandonedGroups removes from update the activations and drains that a later restore has continued without. Those groups
// have no nodes, or other ones under the same IDs. It reports whether it has changed update.
func (h *histories) omitAbandonedGroups(state *registry.State, hash journal.UpdateHash, update *registry.Update) bool {
	restoreID, isKnown := h.restoreIDs[hash]
	limit := math.MaxInt
	for laterID, groupCount := range h.groupCounts {
		if isKnown && laterID > restoreID {
			limit = min(limit, groupCount)
		}
	}
	if limit == math.MaxInt {
		return false
	}
	drains := slices.DeleteFunc(slices.Clone(update.Drains), func(group topology.GroupID) bool { return int(group) >= limit })
	hasUndrained := false
	for group := range topology.GroupID(limit) {
		hasUndrained = hasUndrained || !state.Groups.IsDrained(group) && !slices.Contains(drains, group)
	}
	if !hasUndrained { // The drains have relied on an abandoned group.
		drains = slices.DeleteFunc(drains, func(group topology.GroupID) bool { return !state.Groups.IsDrained(group) })
	}
	isChanged := update.GroupCount > limit || len(drains) < len(update.Drains)
	update.GroupCount, update.Drains = min(update.GroupCount, limit), drains
	return isChanged
}
