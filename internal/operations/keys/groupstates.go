package keys

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/internal/base/codec"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// groupStates is what a rotation can learn about the groups from the registry. In the zero value, any group may have records.
type groupStates struct {
	// activatedCount is 0 without a majority read of the log.
	activatedCount int
	// unused has the activated groups that have no records now.
	unused map[topology.GroupID]bool
	// retirable has the drained groups without records. One log can show that, because a drain is permanent.
	retirable map[topology.GroupID]bool
}

func (s groupStates) isInactive(group topology.GroupID) bool {
	return s.activatedCount > 0 && int(group) >= s.activatedCount
}

// fetchGroupStates does not fail, because a rotation must also work without the registry.
func (a *Manager) fetchGroupStates(ctx context.Context, statuses []meshclient.StatusReply, discarded *topology.AddressBook, recoveryKey ed25519.PrivateKey) (states groupStates) {
	reader := a.withAuthorityClaim(recoveryKey)
	state, err := a.FetchState(ctx)
	if err == nil {
		states.activatedCount, states.unused = state.GroupCount(), findUnusedGroups(state, false)
	} else if longest := meshclient.FindLongestLog(statuses); longest.Err == nil {
		state, err = reader.WithLogSource(longest.Node).FetchState(ctx)
	}
	if err != nil {
		return states
	}
	states.retirable = findUnusedGroups(state, true)
	for group := range topology.GroupID(discarded.CountGroups(a.Layout)) {
		if discarded.IsRetired(a.Layout, group) && !states.retirable[group] && !a.Mesh.AddressBook.IsRetired(a.Layout, group) {
			// The disks may be older than the drain or the prunes, which the restore then replays.
			if err := appendCompletedEntries(state, reader.fetchLostEntries(ctx, statuses, state)); err == nil {
				maps.Copy(states.retirable, findUnusedGroups(state, true))
			}
			break
		}
	}
	return states
}

// appendCompletedEntries completes each pending barrier, because received-updates/ has no markers and a logged prune is permanent.
func appendCompletedEntries(state *registry.State, entries [][]byte) error {
	for _, entry := range entries {
		if err := cmp.Or(completeBarriers(state), state.Append(entry)); err != nil {
			return err
		}
	}
	return completeBarriers(state)
}

func completeBarriers(state *registry.State) error {
	var completion registry.Entry
	for _, barrier := range state.Barriers.List() {
		completion.Markers = append(completion.Markers, barrier.ID)
	}
	return state.Append(codec.Append(nil, &completion))
}

func findUnusedGroups(state *registry.State, requiresDrain bool) map[topology.GroupID]bool {
	unused := map[topology.GroupID]bool{}
	for group := range topology.GroupID(state.GroupCount()) {
		if group != topology.RegistryGroup && state.Groups.GetUsage(group).UnprunedEpochCount == 0 && (!requiresDrain || state.Groups.IsDrained(group)) {
			unused[group] = true
		}
	}
	return unused
}

// withAuthorityClaim returns a copy of a that may read from nodes which are not ready. If the authority key is lost,
// a temporary key of the next generation signs the claim. It signs nothing else, and no node stores a claim's chain.
func (a *Manager) withAuthorityClaim(recoveryKey ed25519.PrivateKey) *Manager {
	mesh, err := meshdirectory.LoadMesh(a.Mesh.Directory)
	if err != nil {
		mesh = new(*a.Mesh)
		_, key, _ := ed25519.GenerateKey(nil) // The default source of randomness does not fail.
		// The rotation itself reports a wrong recoveryKey.
		if chain, err := mesh.Genesis.Anchor.Extend(mesh.Authority.Chain, recoveryKey, authority.GetPublicKey(key), authority.GetPublicKey(recoveryKey)); err == nil {
			mesh.Authority.PrivateKey, mesh.Authority.Chain = key, chain
		}
	}
	reader := &Manager{a.WithAdmin(a.Clone())}
	reader.Mesh = mesh
	reader.SignKeyHolder()
	reader.Mesh = a.Mesh
	return reader
}

// fetchLostEntries returns, in log order, the entries that state lacks and that a majority of the registry group has kept from
// its logs. A restore replays those also after a rotation. Unlike collectReceivedFiles, it adds nothing to the journal.
func (a *Manager) fetchLostEntries(ctx context.Context, statuses []meshclient.StatusReply, state *registry.State) [][]byte {
	type loggedEntry struct {
		logSize uint64
		content string
	}
	ownerCounts := map[loggedEntry]int{}
	for _, owner := range meshclient.ListAnswering(statuses) {
		if a.Layout.Group(owner) != topology.RegistryGroup {
			continue
		}
		isCounted := map[loggedEntry]bool{}
		// One timeout covers all pages, so that a faulty owner cannot delay a rotation forever.
		ctx, cancel := a.StartTimeout(ctx)
		err := a.ReadReceivedUpdates(ctx, owner, "", func(_ topology.NodeID, page *qcmeshv1.ListReceivedUpdatesResponse) error {
			for _, received := range page.Entries {
				entry := loggedEntry{received.Checkpoint.GetSize(), string(received.Entry)}
				if received.Checkpoint != nil && !admin.ContainsCheckpoint(state, received.Checkpoint) && !isCounted[entry] {
					isCounted[entry] = true
					ownerCounts[entry]++
				}
			}
			return nil
		})
		if cancel(); err != nil {
			a.ReportProgress("warning: cannot read received-updates/ of %s: %v", owner, err)
		}
	}
	var entries [][]byte
	for _, entry := range slices.SortedFunc(maps.Keys(ownerCounts), func(first, second loggedEntry) int {
		return cmp.Or(cmp.Compare(first.logSize, second.logSize), cmp.Compare(first.content, second.content))
	}) {
		if ownerCounts[entry] >= a.Layout.Majority() {
			entries = append(entries, []byte(entry.content))
		}
	}
	return entries
}
