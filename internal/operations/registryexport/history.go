package registryexport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
)

const progressInterval = 3 * time.Second

// EventKind classifies an Event.
type EventKind string

// The kinds of an Event.
const (
	EventRevocation   EventKind = "revocation"
	EventEvidence     EventKind = "evidence"
	EventAuthorityKey EventKind = "authority_key"
	EventRestore      EventKind = "restore"
	// EventForgedUpdate is an update without the authority's signature. It has no effect, and no honest node logs one.
	EventForgedUpdate EventKind = "forged_update"
)

// Event is a fact of the log, other than a Change, that concerns an auditor.
type Event struct {
	// RegistrySize is the log size just after the event's entry.
	RegistrySize uint64    `json:"registrySize,string"`
	Kind         EventKind `json:"kind"`
	Message      string    `json:"message"`
}

// History is a replayed export. Its lists are in log order.
type History struct {
	Genesis registry.Genesis
	State   *registry.State
	Changes []*Change
	Events  []Event

	committees map[string]*committeeHistory
	// restoreIDs and isRevoked have what Events already lists. An update may repeat a pending fact.
	restoreIDs map[topology.GroupID]uint64
	isRevoked  map[string]bool
	// evidenceCount and authorityGeneration are the State's values as of the last event.
	evidenceCount, authorityGeneration int
}

// Replayer replays export files.
type Replayer struct {
	// ReportProgress gets a line every few seconds.
	ReportProgress func(format string, arguments ...any)
}

// ReplayFile verifies the hash chain of the file at path, and every signature and proof in it.
func (p Replayer) ReplayFile(ctx context.Context, path string) (*History, error) {
	return p.replayAndVisit(ctx, path, func(*History) {})
}

// replayAndVisit is ReplayFile that calls visit at each log size, from 0 up.
func (p Replayer) replayAndVisit(ctx context.Context, path string, visit func(*History)) (*History, error) {
	return p.replaySource(ctx, path, func(read func(*reader) error) error { return readFile(path, read) }, visit)
}

// ReplayPrefix is ReplayFile for the start of a file.
func (p Replayer) ReplayPrefix(ctx context.Context, prefix Prefix) (*History, error) {
	return p.replaySource(ctx, prefix.Path, prefix.readLines, func(*History) {})
}

func (p Replayer) replaySource(ctx context.Context, path string, readSource func(func(*reader) error) error, visit func(*History)) (*History, error) {
	h := &History{committees: map[string]*committeeHistory{}, restoreIDs: map[topology.GroupID]uint64{}, isRevoked: map[string]bool{}}
	progress := time.Tick(progressInterval)
	return h, readSource(func(r *reader) (err error) {
		if h.Genesis, err = r.readGenesis(); err != nil {
			return err
		}
		h.State = registry.NewState(h.Genesis)
		visit(h)
		defer h.addInheritedRevocations()
		return r.readEntries(func(entry []byte) error {
			if err := h.State.AppendAndReport(entry, h.addUpdate); err != nil {
				return err
			}
			h.addEvidence()
			visit(h)
			select {
			case <-progress:
				p.ReportProgress("Replayed %d entries with %d epochs of %s.", h.State.Size(), h.State.Epochs.CountRegisteredEpochs(), path)
			default:
			}
			return context.Cause(ctx)
		})
	})
}

// GetGenesisHash returns the hash that identifies the mesh.
func (h *History) GetGenesisHash() [32]byte { return h.State.CheckpointAt(0).Head }

// CountRevokedIDs returns the number of lineage IDs that a revocation names.
func (h *History) CountRevokedIDs() int { return len(h.isRevoked) }

func (h *History) addEvent(kind EventKind, format string, arguments ...any) {
	h.Events = append(h.Events, Event{RegistrySize: h.State.Size(), Kind: kind, Message: fmt.Sprintf(format, arguments...)})
}

func (h *History) addUpdate(facts *registry.Update, err error) {
	for chain := h.State.GetAuthorityChain(); h.authorityGeneration < len(chain); h.authorityGeneration++ {
		link := chain[h.authorityGeneration]
		h.addEvent(EventAuthorityKey, "generation %d has the authority key %s and the recovery key %s", h.authorityGeneration+1, link.AuthorityKey, link.RecoveryKey)
	}
	if errors.Is(err, authority.ErrSignature) {
		h.addEvent(EventForgedUpdate, "an update lacks the authority's signature")
	}
	if err != nil {
		return // An authentic update can lose a race with another one, or with a rotation.
	}
	for index := range facts.Committees {
		h.addEpoch(&facts.Committees[index])
	}
	for _, id := range facts.RevokedSigners {
		if !h.isRevoked[id] {
			h.isRevoked[id] = true
			h.addEvent(EventRevocation, "the authority revoked %q and its descendants", id)
		}
	}
	for _, restore := range facts.Restores {
		if restore.ID > h.restoreIDs[restore.Group] {
			h.restoreIDs[restore.Group] = restore.ID
			h.addEvent(EventRestore, "the authority restored group %d (%s)", restore.Group, describeRestore(restore.ID))
		}
	}
}

func (h *History) addEvidence() {
	for proofs := h.State.Signers.ListEvidence(); h.evidenceCount < len(proofs); h.evidenceCount++ {
		proof := proofs[h.evidenceCount]
		id, _ := h.State.Signers.FindSignerID(proof.PublicKey)
		h.addEvent(EventEvidence, "%q (%s) signed two digests for %s", id, proof.PublicKey, proof.Key)
	}
}

// addInheritedRevocations names the signers that are revoked through an ancestor, which a later lineage line may have given them.
func (h *History) addInheritedRevocations() {
	graph, signersByRevocation := h.State.Lineage(), map[registry.LineageRevocation][]string{}
	var revocations []registry.LineageRevocation
	for node, revocation := range h.State.Signers.GetLineageRevocations(0) {
		if revocation.Cause == node {
			continue
		}
		key := registry.LineageRevocation{LogSize: revocation.LogSize, Cause: revocation.Cause}
		if signersByRevocation[key] == nil {
			revocations = append(revocations, key)
		}
		signersByRevocation[key] = append(signersByRevocation[key], graph.GetID(node))
	}
	for _, revocation := range revocations {
		message := fmt.Sprintf("signers that are revoked as descendants of %q: %s", graph.GetID(revocation.Cause), strings.Join(signersByRevocation[revocation], ", "))
		h.Events = append(h.Events, Event{RegistrySize: revocation.LogSize, Kind: EventRevocation, Message: message})
	}
	slices.SortStableFunc(h.Events, func(a, b Event) int { return cmp.Compare(a.RegistrySize, b.RegistrySize) })
}

// describeRestore includes the time that a restore ID normally is, by the operator's clock.
func describeRestore(id uint64) string {
	return fmt.Sprintf("restore ID %d, dated %s", id, time.Unix(0, int64(id)).UTC().Format(time.RFC3339))
}
