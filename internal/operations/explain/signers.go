package explain

import (
	"fmt"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/signature"
)

// defaultMesh is the mesh name that `qcmesh sign` uses without an admin directory.
const defaultMesh = "local"

// Signer describes one signature.
type Signer struct {
	// ID is empty for a key that is not registered.
	ID        string `json:"id,omitempty"`
	PublicKey string `json:"publicKey"`
	Status    string `json:"status"`
	// Cause says why the signature does not count.
	Cause string `json:"cause,omitempty"`
}

func (v *evaluation) isAuthentic(mesh string, signed *certificate.Signature) bool {
	return signature.Verify((*[32]byte)(&signed.PublicKey), certificate.AppendSignedBytes(nil, mesh, v.signed.Key, v.signed.HeadDigest), &signed.Signature)
}

// checkSignatures sets signatures and facts.Valid.
func (v *evaluation) checkSignatures() {
	for position := range v.signed.Signatures {
		signed := &v.signed.Signatures[position]
		v.signatures.MemberIndexes[position] = int8(v.view.Epoch.FindMember(&signed.PublicKey))
		v.signatures.AddSignature(position, v.signatures.NeedsCheck(position, v.view.Epoch.Accused) && v.isAuthentic(v.view.Mesh, signed))
	}
	v.facts.Valid = v.signatures.Valid
}

func (v *evaluation) describeSigner(position int) Signer {
	signed := &v.signed.Signatures[position]
	result := v.facts.DescribeSignature(&v.signatures, position, &signed.PublicKey, v.decision)
	signer := Signer{PublicKey: signed.PublicKey.String(), Status: result.Status.String()}
	signer.ID, _ = v.view.Log.State.Signers.FindSignerID(signed.PublicKey)
	switch {
	case result.Status == certificate.SignerStatusNotMember && signer.ID == "":
		signer.Cause = "This key is not registered."
	case result.Status == certificate.SignerStatusNotMember:
		signer.Cause = "It is registered, but no member of this epoch."
	case result.Status == certificate.SignerStatusDuplicate:
		signer.Cause = "The certificate has another signature of this key."
	default:
		signer.Cause = v.describeExclusion(int(v.signatures.MemberIndexes[position]), &result, signed)
	}
	return signer
}

// describeExclusion returns "" for a member that counts.
func (v *evaluation) describeExclusion(index int, result *certificate.SignerResult, signed *certificate.Signature) string {
	epoch, state := v.view.Epoch, v.view.Log.State
	switch proof := state.Signers.FindEvidence(result.PublicKey); {
	case result.Status == certificate.SignerStatusCounted:
		return ""
	case result.Status == certificate.SignerStatusSharedLineage:
		relative := epoch.Members[(v.facts.Relations.Related(index) & v.decision.Counted).First()]
		return fmt.Sprintf("It and %s descend from %s, so they count once.", relative.ID, result.SharedAncestor)
	case epoch.Revoked.Has(index) && result.Status != certificate.SignerStatusQuarantined:
		node, _ := state.Lineage().FindNode(result.ID)
		if cause := state.Signers.GetLineageRevocation(node).Cause; cause != node {
			return fmt.Sprintf("The authority has revoked its ancestor %s.", state.Lineage().GetID(cause))
		}
		return "The authority has revoked it."
	case proof != nil:
		return fmt.Sprintf("It signed two digests for committee %s, epoch %d, round %d.", proof.Committee, proof.Epoch, proof.Round)
	case v.facts.Conflicting.Has(index):
		return "It has also signed another digest for this round."
	case v.facts.Unlogged.Has(index):
		return "A proof that it signed two digests is not in the registry log yet."
	case v.view.Mesh != defaultMesh && v.isAuthentic(defaultMesh, signed):
		return fmt.Sprintf("It signed for mesh %q, expected %q: pass --mesh to `qcmesh sign`.", defaultMesh, v.view.Mesh)
	}
	return fmt.Sprintf("The signature is not over this committee, epoch, round and digest in mesh %q.", v.view.Mesh)
}

// selectMembers returns the members that have one of publicKeys.
func (v *evaluation) selectMembers(publicKeys ...[]byte) (selected bitset.Set) {
	for index, member := range v.view.Epoch.Members {
		if slices.ContainsFunc(publicKeys, func(publicKey []byte) bool { return slices.Equal(publicKey, member.PublicKey[:]) }) {
			selected |= bitset.Only(index)
		}
	}
	return selected
}

func (v *evaluation) listIDs(members bitset.Set) (ids []string) {
	for index := range members.All() {
		ids = append(ids, v.view.Epoch.Members[index].ID)
	}
	return ids
}
