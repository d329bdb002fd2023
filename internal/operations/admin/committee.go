package admin

import (
	"cmp"
	"encoding/base64"
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
)

// EpochName identifies a committee epoch.
type EpochName struct {
	Committee string `json:"committee"`
	Epoch     uint64 `json:"epoch,string"`
}

func getEpochName(epoch *registry.Epoch) EpochName {
	return EpochName{Committee: epoch.Name, Epoch: epoch.Number}
}

func (n EpochName) compare(other EpochName) int {
	return cmp.Or(cmp.Compare(n.Committee, other.Committee), cmp.Compare(n.Epoch, other.Epoch))
}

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
	EpochName
	State     CommitteeState `json:"state"`
	Threshold int            `json:"threshold"`
	// AttainableWeight is the weight of a certificate that all members sign.
	AttainableWeight   int              `json:"attainableWeight"`
	SealedThroughRound *uint64          `json:"sealedThroughRound,omitempty,string"`
	Groups             topology.Stripes `json:"groups"`
	Members            []Member         `json:"members"`
}

// Member describes a signer in a certificate that all members sign.
type Member struct {
	ID             string `json:"id"`
	PublicKey      string `json:"publicKey"`
	Status         string `json:"status"`
	SharedAncestor string `json:"sharedAncestor,omitempty"`
}

// DescribeCommittees returns the epochs of the named committee, or of all
// committees if name is empty, ordered by name and epoch.
func DescribeCommittees(state *registry.State, name string) ([]Committee, error) {
	committees := []Committee{}
	for _, epoch := range state.Epochs() {
		if name == "" || epoch.Name == name {
			committees = append(committees, describeCommittee(state, epoch))
		}
	}
	if name != "" && len(committees) == 0 {
		return nil, fmt.Errorf("committee %q is not registered", name)
	}
	slices.SortFunc(committees, func(a, b Committee) int { return a.compare(b.EpochName) })
	return committees, nil
}

func describeCommittee(state *registry.State, epoch *registry.Epoch) Committee {
	facts := verdict.Facts{Epoch: epoch, Relations: state.Resolve(epoch), Valid: bitset.Only(len(epoch.Members)) - 1}
	decision := verdict.Evaluate(&facts)
	committee := Committee{EpochName: getEpochName(epoch), State: CommitteeActive, Threshold: epoch.Threshold, AttainableWeight: decision.Counted.Count(), Groups: epoch.Stripes}
	if round, isSealed := epoch.GetLastSealedRound(); isSealed {
		committee.SealedThroughRound = &round
	}
	if epoch.IsSealed(registry.AllRounds) {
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
		if id, found := state.FindSignerID(certificate.PublicKey(decoded)); found {
			return id
		}
	}
	return text
}
