package reports

import (
	"encoding/base64"
	"fmt"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
)

// CommitteeState says whether a committee epoch can get a certificate accepted.
type CommitteeState string

// An epoch is disabled if its attainable weight is below its threshold.
const (
	CommitteeActive   CommitteeState = "active"
	CommitteeDisabled CommitteeState = "disabled"
	CommitteeSealed   CommitteeState = "sealed"
)

// Committee describes a committee epoch.
type Committee struct {
	meshclient.EpochName
	State     CommitteeState `json:"state"`
	Threshold int            `json:"threshold"`
	// AttainableWeight is the weight of a certificate that all members sign.
	AttainableWeight int `json:"attainableWeight"`
	// SealedThroughRound and State describe stored seals. The rounds above it, through
	// PendingSealThroughRound, may still be accepted.
	SealedThroughRound      *uint64          `json:"sealedThroughRound,omitempty,string"`
	PendingSealThroughRound *uint64          `json:"pendingSealThroughRound,omitempty,string"`
	Groups                  topology.Stripes `json:"groups"`
	Members                 []Member         `json:"members"`
}

// Member describes a signer in a certificate that all members sign.
type Member struct {
	ID             string `json:"id"`
	PublicKey      string `json:"publicKey"`
	Status         string `json:"status"`
	SharedAncestor string `json:"sharedAncestor,omitempty"`
}

// maxListedEpochs bounds the output of DescribeCommittees on a mesh with a long history.
const maxListedEpochs = 5000

// CommitteeList is ordered by name and epoch.
type CommitteeList struct {
	Committees []Committee `json:"committees"`
	// OmittedEpochCount is the number of older epochs that Committees lacks. None of them is disabled.
	OmittedEpochCount int `json:"omittedEpochCount,omitempty"`
}

// DescribeCommittees lists the epochs of the named committee, or of all committees
// if name is empty. If there are more than maxListedEpochs, each committee gets an
// equal share of that number, but at least two, for its highest epochs. Every disabled epoch is listed.
func DescribeCommittees(state *admin.RegistryView, name string) (*CommitteeList, error) {
	names, epochCount := state.Epochs.ListCommittees(), int(state.Epochs.CountRegisteredEpochs())
	if name != "" {
		names, epochCount = []string{name}, len(state.Epochs.ListEpochNumbers(name))
		if epochCount == 0 {
			return nil, fmt.Errorf("committee %q is not registered", name)
		}
	}
	limit := epochCount
	if epochCount > maxListedEpochs {
		limit = max(maxListedEpochs/len(names), 2)
	}
	isCompacted := newCompactedFilter(state.State)
	committees := []Committee{}
	for _, committee := range names {
		numbers := state.Epochs.ListEpochNumbers(committee)
		for index, number := range numbers {
			isRecent := index >= len(numbers)-limit
			if !isRecent && isCompacted(meshclient.EpochName{Committee: committee, Epoch: number}) {
				continue
			}
			if described := DescribeCommittee(state, state.FindEpoch(committee, number)); isRecent || described.State == CommitteeDisabled {
				committees = append(committees, described)
			}
		}
	}
	return &CommitteeList{Committees: committees, OmittedEpochCount: epochCount - len(committees)}, nil
}

// DescribeEpoch describes one committee epoch.
func DescribeEpoch(view *admin.RegistryView, name meshclient.EpochName) (Committee, error) {
	epoch := view.FindEpoch(name.Committee, name.Epoch)
	if epoch == nil {
		return Committee{}, fmt.Errorf("epoch %d of committee %q is not registered", name.Epoch, name.Committee)
	}
	return DescribeCommittee(view, epoch), nil
}

// newCompactedFilter is much faster than State.FindEpoch for the many epochs of a long history.
func newCompactedFilter(state *registry.State) func(meshclient.EpochName) bool {
	hasRecords := map[meshclient.EpochName]bool{}
	for _, placement := range state.Epochs.GetPlacements(0) {
		hasRecords[meshclient.EpochName{Committee: placement.Committee, Epoch: placement.Epoch}] = true
	}
	return func(name meshclient.EpochName) bool { return !hasRecords[name] }
}

func DescribeCommittee(state *admin.RegistryView, epoch *registry.Epoch) Committee {
	facts := verdict.Facts{Epoch: epoch, Relations: state.Signers.Resolve(epoch), Valid: bitset.Only(len(epoch.Members)) - 1}
	facts.Unlogged = admin.SelectMembers(epoch, state.IsAccused) &^ epoch.Accused
	decision := verdict.Evaluate(&facts)
	committee := Committee{EpochName: meshclient.GetEpochName(epoch), State: CommitteeActive, Threshold: epoch.Threshold, AttainableWeight: decision.Counted.Count(), Groups: epoch.Stripes}
	storedRound, hasStoredSeal := state.Epochs.GetLastStoredSealedRound(epoch)
	if hasStoredSeal {
		committee.SealedThroughRound = &storedRound
	}
	if round, isSealed := epoch.GetLastSealedRound(); isSealed && (!hasStoredSeal || round > storedRound) {
		committee.PendingSealThroughRound = &round
	}
	if hasStoredSeal && storedRound == registry.AllRounds {
		committee.State = CommitteeSealed
	} else if committee.AttainableWeight < epoch.Threshold {
		committee.State = CommitteeDisabled
	}
	for index := range epoch.Members {
		signer := facts.DescribeMember(index, decision)
		committee.Members = append(committee.Members, Member{ID: signer.ID, PublicKey: signer.PublicKey.String(), Status: signer.Status.String(), SharedAncestor: signer.SharedAncestor})
	}
	return committee
}

// ResolveLineageID returns the ID of the signer whose base64 public key is text.
// It returns any other text unchanged.
func ResolveLineageID(state *registry.State, text string) string {
	if decoded, err := base64.StdEncoding.DecodeString(text); err == nil && len(decoded) == len(certificate.PublicKey{}) {
		if id, found := state.Signers.FindSignerID(certificate.PublicKey(decoded)); found {
			return id
		}
	}
	return text
}
