package node

import (
	"context"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/protocol"
)

// abandonedUpdate is a revocation or a parent in received-updates/ that a restore did not know, as when a disk returns after it.
// The node only reports it, because the file may be a rehearsal's.
type abandonedUpdate struct {
	path string
	hash registry.UpdateHash
	// restrictions has only the facts that lower a weight or exclude an identity.
	restrictions registry.Update
}

// findAbandonedUpdates reads the files of the logs that restores have abandoned, once after the start and after each restore.
func (s *server) findAbandonedUpdates(ctx context.Context) error {
	if s.config.GetGroup() != topology.RegistryGroup {
		return nil
	}
	restoreID, err := callWorkingLoop(ctx, s, func(v *protocol.Verifier, done func(uint64, error)) {
		done(v.Registry.Groups.GetRestoreID(topology.RegistryGroup), nil)
	})
	if err != nil || restoreID == s.received.searchedRestoreID {
		return err
	}
	paths, err := s.findReceivedFiles()
	if err != nil {
		return err
	}
	var found []abandonedUpdate
	for _, name := range slices.Sorted(maps.Keys(paths)) {
		if entry := parseEntryName(name); entry == nil || entry.RestoreId >= restoreID {
			continue
		}
		for _, update := range s.readRestrictions(paths[name]) {
			fact, err := callWorkingLoop(ctx, s, func(v *protocol.Verifier, done func(string, error)) {
				done(update.describeMissingFact(v.Registry), nil)
			})
			if err != nil {
				return err
			}
			if fact != "" {
				s.logger.Warn("received-updates/ has an update that the restored registry lacks", "path", update.path, "fact", fact, "revokedIdentities", update.restrictions.Revocations)
				found = append(found, update)
			}
		}
	}
	s.received.searchedRestoreID = restoreID
	s.abandonedUpdates.Store(&found)
	return nil
}

// readRestrictions skips a damaged file, which a restore reports.
func (s *server) readRestrictions(path string) (updates []abandonedUpdate) {
	var entry registry.Entry
	if content, err := os.ReadFile(path); err != nil || codec.Decode(content, &entry) != nil {
		return nil
	}
	for _, signed := range entry.Updates {
		var update registry.Update
		if s.config.Genesis.Anchor.Open(signed, &update) == nil && len(update.Lineage)+len(update.RevokedSigners)+len(update.Revocations) > 0 {
			restrictions := registry.Update{Lineage: update.Lineage, RevokedSigners: update.RevokedSigners, Revocations: update.Revocations}
			updates = append(updates, abandonedUpdate{path, registry.HashUpdate(signed), restrictions})
		}
	}
	return updates
}

// describeMissingFact returns "" if state has the restrictions, or lacks their IDs. It names no identity, because every client can read a status.
func (u *abandonedUpdate) describeMissingFact(state *registry.State) string {
	if state.LostUpdates.IsResolved(u.hash) {
		return ""
	}
	graph := state.Lineage()
	for _, id := range u.restrictions.RevokedSigners {
		if node, isDeclared := graph.FindNode(id); isDeclared && !state.Signers.GetLineageRevocation(node).IsLogged() {
			return fmt.Sprintf("the revocation of the signer %q", id)
		}
	}
	for _, declaration := range u.restrictions.Lineage {
		node, isDeclared := graph.FindNode(declaration.ID)
		for _, id := range declaration.Parents {
			if parent, hasParent := graph.FindNode(id); isDeclared && id != declaration.ID && (!hasParent || !slices.Contains(slices.Collect(graph.Parents(node)), parent)) {
				return fmt.Sprintf("the parent %q of %q", id, declaration.ID)
			}
		}
	}
	if slices.ContainsFunc(u.restrictions.Revocations, func(name string) bool { return !state.Identities.IsRevoked(name) }) {
		return "the revocation of an identity, which the node's log names"
	}
	return ""
}

// describeAbandonedUpdate returns the first fact that state still lacks, or "". It must run on the event loop.
func (s *server) describeAbandonedUpdate(state *registry.State) string {
	if updates := s.abandonedUpdates.Load(); updates != nil {
		for index := range *updates {
			if fact := (*updates)[index].describeMissingFact(state); fact != "" {
				return fmt.Sprintf("%s, in %s", fact, (*updates)[index].path)
			}
		}
	}
	return ""
}
