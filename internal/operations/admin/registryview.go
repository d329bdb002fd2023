package admin

import (
	"context"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// RegistryView is the registry together with the proofs that are not in its log yet.
type RegistryView struct {
	*registry.State
	IsAccused map[certificate.PublicKey]bool
	// Proofs is the listing that preceded State. Each has a public key of the right length.
	Proofs []*qcmeshv1.Evidence
}

// FetchRegistryView is FetchRegistry for a report. Like FetchEvidence, it fails during
// a restore of the registry group, when the log may still lack stored facts.
func (a *Admin) FetchRegistryView(ctx context.Context) (*RegistryView, error) {
	return a.FetchRegistryViewWith(ctx, a.FetchRegistry)
}

func (a *Admin) FetchRegistryViewWith(ctx context.Context, fetchState func(context.Context) (*registry.State, error)) (*RegistryView, error) {
	proofs, err := a.FetchEvidence(ctx)
	if err != nil {
		return nil, err
	}
	state, err := fetchState(ctx)
	if err != nil {
		return nil, err
	}
	if err := a.SaveProofs(proofs.Evidence); err != nil { // The report names their signers.
		a.ReportProgress("warning: the journal lacks proofs: %v", err)
	}
	return NewRegistryView(state, proofs.Evidence)
}

// NewRegistryView takes ownership of state. proofs is an evidence listing that preceded it.
func NewRegistryView(state *registry.State, proofs []*qcmeshv1.Evidence) (*RegistryView, error) {
	view := &RegistryView{State: state, IsAccused: map[certificate.PublicKey]bool{}, Proofs: proofs}
	for _, proof := range state.Signers.ListEvidence() {
		view.IsAccused[proof.PublicKey] = true
	}
	for _, proof := range proofs {
		var publicKey certificate.PublicKey
		if err := apiconvert.CopyField(publicKey[:], proof.PublicKey, "publicKey"); err != nil {
			return nil, err
		}
		view.IsAccused[publicKey] = true
	}
	return view, nil
}

// ListLoggedProofs returns the proofs in the log of state, for a view without an evidence listing.
func ListLoggedProofs(state *registry.State) (proofs []*qcmeshv1.Evidence) {
	for _, logged := range state.Signers.ListEvidence() {
		proof := apiconvert.EvidenceToProto(&logged.Evidence)
		if proof.State = qcmeshv1.EvidenceState_EVIDENCE_STATE_PENDING; logged.Stored {
			proof.State = qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED
		}
		proofs = append(proofs, proof)
	}
	return proofs
}

// SelectExcluded returns the members of epoch that are accused or revoked.
func (v *RegistryView) SelectExcluded(epoch *registry.Epoch) bitset.Set {
	return epoch.Accused | epoch.Revoked | SelectMembers(epoch, v.IsAccused)
}

// SelectMembers returns the members of epoch whose keys are in isSelected.
func SelectMembers(epoch *registry.Epoch, isSelected map[certificate.PublicKey]bool) (selected bitset.Set) {
	for index, member := range epoch.Members {
		if isSelected[member.PublicKey] {
			selected |= bitset.Only(index)
		}
	}
	return selected
}
