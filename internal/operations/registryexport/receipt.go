package registryexport

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/attestation"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// maxListedChanges bounds Approval.Changes.
const maxListedChanges = 10

// Approval is what an export says about the signers of a valid receipt.
type Approval struct {
	// Signers follows the receipt's order. Their number is the weight at the acceptance.
	Signers     []Signer `json:"signers"`
	MemberCount int      `json:"memberCount"`
	// CurrentWeight is the signers' weight at the end of the export, after later evidence, revocations and parents.
	CurrentWeight int `json:"currentWeight"`
	// Changes has the last of the ChangeCount changes that led to the epoch. ReplacementCount of all those have ReplacesQuorum.
	Changes          []*Change `json:"changes"`
	ChangeCount      int       `json:"changeCount"`
	ReplacementCount int       `json:"replacementCount"`
}

// Signer is an element of an Approval.
type Signer struct {
	Member
	// CurrentStatus is the certificate.SignerStatus at the end of the export.
	CurrentStatus string `json:"currentStatus"`
}

// ReceiptResult has either field.
type ReceiptResult struct {
	Approval *Approval
	Err      error
}

// CheckReceipts replays the file at path once, and evaluates each receipt at the log prefix of each of its votes.
// The receipts must have passed receipt.Checker.Check, which verifies their signatures.
func (p Replayer) CheckReceipts(ctx context.Context, path string, receipts []*certificate.Receipt) ([]ReceiptResult, error) {
	results, indexesBySize := make([]ReceiptResult, len(receipts)), map[uint64][]int{}
	for index, r := range receipts {
		for voteIndex := range r.Votes {
			if size := r.Votes[voteIndex].RegistrySize; !slices.ContainsFunc(r.Votes[:voteIndex], func(vote certificate.ReceiptVote) bool { return vote.RegistrySize == size }) {
				indexesBySize[size] = append(indexesBySize[size], index)
			}
		}
	}
	h, err := p.replayAndVisit(ctx, path, func(h *History) {
		for _, index := range indexesBySize[h.State.Size()] {
			if results[index].Err == nil {
				results[index].Err = checkAcceptance(h.State, receipts[index])
			}
		}
	})
	if err != nil {
		return nil, err
	}
	for index, r := range receipts {
		// An evaluation at another log than the vote's means nothing, so this error comes first.
		if err := h.checkPrefixes(r); err != nil {
			results[index].Err = err
		} else if results[index].Err == nil {
			results[index].Approval = h.buildApproval(&r.Acceptance)
		}
	}
	return results, nil
}

// checkPrefixes fails unless r has its signers' signatures, and every vote names a prefix of the log.
func (h *History) checkPrefixes(r *certificate.Receipt) error {
	switch {
	case r.Version() == 1:
		return errors.New("a receipt of version 1 lacks the signers' signatures, so only the verifiers vouch for them; check it without the registry, or request a new one")
	case r.GenesisHash != h.GetGenesisHash() || r.Mesh != h.Genesis.Anchor.Mesh:
		return fmt.Errorf("the receipt is from mesh %q with genesis hash %x, but the registry export from %q with %x", r.Mesh, r.GenesisHash, h.Genesis.Anchor.Mesh, h.GetGenesisHash())
	}
	for index := range r.Votes {
		vote, cause := &r.Votes[index], "the export is older than the receipt, so export the registry again"
		if vote.RegistrySize <= h.State.Size() {
			if h.State.CheckpointAt(vote.RegistrySize).Head == vote.RegistryHead {
				continue
			}
			cause = "the logs fork, unless a restore of group 0 followed the export; keep both files, and compare a new export with this one"
		}
		if id := h.State.Groups.GetRestoreID(topology.RegistryGroup); id > uint64(vote.Time.UnixNano()) {
			cause = fmt.Sprintf("a later restore of group 0 (%s) may have abandoned that log, so use an export from before it", describeRestore(id))
		}
		return fmt.Errorf("%s voted on a registry log of %d entries with head hash %x, which the export of %d entries does not contain: %s",
			topology.NodeID(vote.Node), vote.RegistrySize, vote.RegistryHead, h.State.Size(), cause)
	}
	return nil
}

// checkAcceptance repeats an owner's evaluation of r, at state.
func checkAcceptance(state *registry.State, r *certificate.Receipt) error {
	a := &r.Acceptance
	epoch := state.FindEpoch(a.Committee, a.Epoch)
	switch {
	case epoch == nil:
		return fmt.Errorf("committee %q epoch %d is not registered in the %d entries that a vote names", a.Committee, a.Epoch, state.Size())
	case epoch.Threshold != a.Threshold:
		return fmt.Errorf("threshold is %d, but the registry has %d", a.Threshold, epoch.Threshold)
	}
	for _, publicKey := range a.Signers {
		if epoch.FindMember(&publicKey) < 0 {
			return fmt.Errorf("signer %s is not a member of committee %q epoch %d", publicKey, a.Committee, a.Epoch)
		}
	}
	facts := buildFacts(state, epoch, a)
	decision := verdict.Evaluate(facts)
	if uncounted := facts.Valid &^ decision.Counted; uncounted != 0 {
		signer := facts.DescribeMember(uncounted.First(), decision)
		return fmt.Errorf("the weight at registry size %d is %d, but the receipt counts %d: signer %q has the status %s",
			state.Size(), decision.Counted.Count(), len(a.Signers), signer.ID, signer.Status)
	}
	if decision.Verdict != certificate.VerdictAccept {
		return fmt.Errorf("the verdict at registry size %d is %s (%s)", state.Size(), decision.Verdict, decision.Reason)
	}
	group, _, err := attestation.LocateOwner(a, topology.NodeID(r.Votes[0].Node))
	if expected := epoch.Stripes.Locate(a.Key); err == nil && group != expected {
		return fmt.Errorf("the votes are from group %d, but group %d owns the key", group, expected)
	}
	return err
}

// buildFacts requires that all signers of a are members of epoch.
func buildFacts(state *registry.State, epoch *registry.Epoch, a *certificate.Acceptance) *verdict.Facts {
	facts := &verdict.Facts{Epoch: epoch, Relations: state.Signers.Resolve(epoch), Round: a.Round}
	for _, publicKey := range a.Signers {
		facts.Valid |= bitset.Only(epoch.FindMember(&publicKey))
	}
	return facts
}

// buildApproval describes an acceptance that has passed checkAcceptance at a prefix of the log.
func (h *History) buildApproval(a *certificate.Acceptance) *Approval {
	epoch := h.State.FindEpoch(a.Committee, a.Epoch)
	facts, changes := buildFacts(h.State, epoch, a), h.listChangesThrough(epoch)
	decision := verdict.Evaluate(facts)
	approval := &Approval{
		MemberCount: len(epoch.Members), CurrentWeight: decision.Counted.Count(),
		Changes: changes[max(len(changes)-maxListedChanges, 0):], ChangeCount: len(changes),
	}
	for _, change := range changes {
		if change.ReplacesQuorum {
			approval.ReplacementCount++
		}
	}
	for _, publicKey := range a.Signers {
		signer := facts.DescribeMember(epoch.FindMember(&publicKey), decision)
		approval.Signers = append(approval.Signers, Signer{Member{ID: signer.ID, PublicKey: publicKey[:]}, signer.Status.String()})
	}
	return approval
}
