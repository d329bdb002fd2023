package registryexport

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/internal/model/registry"
)

// Quorum is the size and the threshold of a committee epoch.
type Quorum struct {
	Epoch       uint64 `json:"epoch,string"`
	Threshold   int    `json:"threshold"`
	MemberCount int    `json:"memberCount"`
}

// Member is a signer in a Change.
type Member struct {
	ID        string `json:"id"`
	PublicKey []byte `json:"publicKey"`
}

// Change is a committee's first epoch, or one whose members or threshold differ from those of the epoch
// that was registered before it. The order of registration counts, because any number can be registered later.
type Change struct {
	// RegistrySize is the log size just after the registration.
	RegistrySize uint64 `json:"registrySize,string"`
	Committee    string `json:"committee"`
	Quorum
	// Previous is nil for the first epoch.
	Previous *Quorum  `json:"previous,omitempty"`
	Added    []Member `json:"added"`
	Removed  []Member `json:"removed"`
	// ReplacesQuorum means that a certificate now needs fewer than half as many of the previous members.
	ReplacesQuorum bool `json:"replacesQuorum"`
}

// countRequiredPrevious returns how many members of the previous epoch a certificate needs.
func (c *Change) countRequiredPrevious() int { return max(c.Threshold-len(c.Added), 0) }

func (c *Change) String() string {
	text := fmt.Sprintf("committee %q epoch %d: %d of %d", c.Committee, c.Epoch, c.Threshold, c.MemberCount)
	if c.Previous == nil {
		return text + ", new committee" + formatMembers("; members", c.Added)
	}
	text += fmt.Sprintf(", was %d of %d in epoch %d", c.Previous.Threshold, c.Previous.MemberCount, c.Previous.Epoch)
	if c.ReplacesQuorum {
		text += fmt.Sprintf("; QUORUM REPLACED: a certificate needs %d of the previous members instead of %d", c.countRequiredPrevious(), c.Previous.Threshold)
	}
	return text + formatMembers("; added", c.Added) + formatMembers("; removed", c.Removed)
}

func formatMembers(prefix string, members []Member) string {
	var text strings.Builder
	for _, member := range members {
		text.WriteString(prefix + " " + member.ID)
		prefix = ","
	}
	return text.String()
}

// committeeHistory has one committee's registrations and changes, in log order.
type committeeHistory struct {
	latest        registry.Committee
	registrations []registration
	changes       []*Change
}

type registration struct {
	epoch, registrySize uint64
	// changeCount includes the epoch's own change, if it has one.
	changeCount int
	// isReplayed means that a restore has registered an epoch of an abandoned log.
	isReplayed bool
}

func getQuorum(committee *registry.Committee) Quorum {
	return Quorum{Epoch: committee.Epoch, Threshold: committee.Threshold, MemberCount: len(committee.Members)}
}

func (h *History) addEpoch(epoch *registry.Committee) {
	committee := h.committees[epoch.Name]
	if committee == nil {
		committee = new(committeeHistory)
		h.committees[epoch.Name] = committee
	}
	previous := &committee.latest
	added, removed := h.listMembersNotIn(epoch, previous), h.listMembersNotIn(previous, epoch)
	if len(added)+len(removed) > 0 || epoch.Threshold != previous.Threshold {
		change := &Change{RegistrySize: h.State.Size(), Committee: epoch.Name, Quorum: getQuorum(epoch), Added: added, Removed: removed}
		if len(committee.registrations) > 0 {
			change.Previous, change.ReplacesQuorum = new(getQuorum(previous)), 2*change.countRequiredPrevious() < previous.Threshold
		}
		h.Changes, committee.changes = append(h.Changes, change), append(committee.changes, change)
	}
	committee.latest = *epoch
	committee.registrations = append(committee.registrations, registration{epoch.Epoch, h.State.Size(), len(committee.changes), epoch.Restored})
}

// listMembersNotIn compares IDs, because an ID and its key are paired permanently.
func (h *History) listMembersNotIn(epoch, other *registry.Committee) []Member {
	members, graph := []Member{}, h.State.Lineage()
	for _, id := range epoch.Members {
		if !slices.Contains(other.Members, id) {
			node, _ := graph.FindNode(id)
			publicKey, _ := graph.GetPublicKey(node)
			members = append(members, Member{ID: id, PublicKey: publicKey[:]})
		}
	}
	return members
}

// listChangesThrough returns the changes of a registered epoch's committee up to that registration.
func (h *History) listChangesThrough(epoch *registry.Epoch) []*Change {
	committee := h.committees[epoch.Name]
	index := slices.IndexFunc(committee.registrations, func(r registration) bool { return r.epoch == epoch.Number })
	return slices.Clip(committee.changes[:committee.registrations[index].changeCount])
}

// HasCommittee reports whether the log has an epoch of the named committee.
func (h *History) HasCommittee(name string) bool { return h.committees[name] != nil }
