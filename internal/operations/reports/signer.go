package reports

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/lineage"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/operations/admin"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
)

// LineageStatus says whether a lineage ID, or a signer below it, can count.
type LineageStatus string

// An ID without a key is never quarantined.
const (
	LineageActive            LineageStatus = "active"
	LineageQuarantined       LineageStatus = "quarantined"
	LineageEvidencePending   LineageStatus = "evidence_pending"
	LineageRevoked           LineageStatus = "revoked"
	LineageRevocationPending LineageStatus = "revocation_pending"
)

// LineageNode describes a signer, or an ancestor without a key.
type LineageNode struct {
	ID        string        `json:"id"`
	PublicKey string        `json:"publicKey,omitempty"`
	Status    LineageStatus `json:"status"`
	Parents   []string      `json:"parents"`
	// RevokedID is the ID that the authority has revoked: this one, or an ancestor.
	RevokedID string `json:"revokedId,omitempty"`
}

// SignerReport describes a lineage ID. Its epochs and proofs include those of the descendants.
type SignerReport struct {
	LineageNode
	// Ancestors follow their children, except in a cycle.
	Ancestors []LineageNode `json:"ancestors"`
	// Descendants has only signers, ordered by ID.
	Descendants []LineageNode `json:"descendants"`
	// Epochs has those that are not entirely pruned, ordered by name.
	Epochs []SignerEpoch `json:"epochs"`
	// FormerCommittees have had one of the signers only in epochs that are entirely pruned.
	FormerCommittees []string      `json:"formerCommittees"`
	Proofs           []SignerProof `json:"proofs"`
}

// SignerEpoch is a committee epoch in a SignerReport.
type SignerEpoch struct {
	meshclient.EpochName
	State            CommitteeState `json:"state"`
	Threshold        int            `json:"threshold"`
	AttainableWeight int            `json:"attainableWeight"`
	// WeightIfRevoked is the attainable weight without Members.
	WeightIfRevoked int `json:"attainableWeightIfRevoked"`
	// Members has only the report's signers.
	Members []Member `json:"members"`
}

// SignerProof describes a proof of equivocation. `evidence export` writes the proof itself.
type SignerProof struct {
	Signer string `json:"signer"`
	meshclient.EpochName
	Round       uint64   `json:"round,string"`
	HeadDigests [][]byte `json:"headDigests"`
	Stored      bool     `json:"stored"`
}

// findLineageNode accepts a lineage ID or a signer's base64 public key.
func findLineageNode(state *registry.State, name string) (lineage.Node, error) {
	node, found := state.Lineage().FindNode(ResolveLineageID(state, name))
	if !found {
		return 0, fmt.Errorf("signer %q is neither a registered lineage ID nor the base64 public key of a registered signer", name)
	}
	return node, nil
}

// selectSignerKeys returns the set of the public keys of those of nodes that have one.
func selectSignerKeys(graph *lineage.Graph, nodes []lineage.Node) map[certificate.PublicKey]bool {
	isSelected := map[certificate.PublicKey]bool{}
	for _, node := range nodes {
		if publicKey, isSigner := graph.GetPublicKey(node); isSigner {
			isSelected[publicKey] = true
		}
	}
	return isSelected
}

// DescribeSigner reports on the signer or ancestor with a lineage ID or a base64 public key.
func DescribeSigner(view *admin.RegistryView, name string) (*SignerReport, error) {
	node, err := findLineageNode(view.State, name)
	if err != nil {
		return nil, err
	}
	graph := view.Lineage()
	report := &SignerReport{LineageNode: DescribeLineageNode(view, node), Ancestors: []LineageNode{}, Descendants: []LineageNode{}}
	for _, ancestor := range slices.Backward(graph.ListAncestors([]lineage.Node{node})) {
		if ancestor != node {
			report.Ancestors = append(report.Ancestors, DescribeLineageNode(view, ancestor))
		}
	}
	descendants := graph.ListDescendants([]lineage.Node{node})
	for _, descendant := range descendants {
		if _, isSigner := graph.GetPublicKey(descendant); isSigner && descendant != node {
			report.Descendants = append(report.Descendants, DescribeLineageNode(view, descendant))
		}
	}
	slices.SortFunc(report.Descendants, func(a, b LineageNode) int { return cmp.Compare(a.ID, b.ID) })
	isSelected := selectSignerKeys(graph, descendants)
	report.Epochs, report.FormerCommittees = describeSignerEpochs(view, isSelected)
	report.Proofs = describeSignerProofs(view, isSelected)
	return report, nil
}

// DescribeLineageNode returns the status and the parents of a node of the lineage.
func DescribeLineageNode(view *admin.RegistryView, node lineage.Node) LineageNode {
	graph, revocation := view.Lineage(), view.Signers.GetLineageRevocation(node)
	described := LineageNode{ID: graph.GetID(node), Status: LineageActive, Parents: []string{}}
	for parent := range graph.Parents(node) {
		described.Parents = append(described.Parents, graph.GetID(parent))
	}
	slices.Sort(described.Parents)
	if revocation.IsLogged() {
		described.RevokedID = graph.GetID(revocation.Cause)
	}
	publicKey, isSigner := graph.GetPublicKey(node)
	if isSigner {
		described.PublicKey = publicKey.String()
	}
	switch proof := view.Signers.FindEvidence(publicKey); {
	case isSigner && proof != nil && proof.Stored:
		described.Status = LineageQuarantined
	case revocation.Stored:
		described.Status = LineageRevoked
	case isSigner && view.IsAccused[publicKey]:
		described.Status = LineageEvidencePending
	case revocation.IsLogged():
		described.Status = LineageRevocationPending
	}
	return described
}

func describeSignerEpochs(view *admin.RegistryView, isSelected map[certificate.PublicKey]bool) (epochs []SignerEpoch, formerCommittees []string) {
	epochs, formerCommittees = []SignerEpoch{}, []string{}
	publicKeys, isCurrent := slices.Collect(maps.Keys(isSelected)), map[string]bool{}
	for _, epoch := range view.ListUnprunedEpochsOfSigners(publicKeys...) {
		committee, selected := DescribeCommittee(view, epoch), admin.SelectMembers(epoch, isSelected)
		remaining := (bitset.Only(len(epoch.Members)) - 1) &^ view.SelectExcluded(epoch) &^ selected
		described := SignerEpoch{
			EpochName: committee.EpochName, State: committee.State, Threshold: committee.Threshold,
			AttainableWeight: committee.AttainableWeight, WeightIfRevoked: view.Signers.Resolve(epoch).SelectIndependent(remaining).Count(),
		}
		for index := range selected.All() {
			described.Members = append(described.Members, committee.Members[index])
		}
		epochs, isCurrent[epoch.Name] = append(epochs, described), true
	}
	slices.SortFunc(epochs, func(a, b SignerEpoch) int { return a.Compare(b.EpochName) })
	for _, name := range view.ListCommitteesOfSigners(publicKeys...) {
		if !isCurrent[name] {
			formerCommittees = append(formerCommittees, name)
		}
	}
	slices.Sort(formerCommittees)
	return epochs, formerCommittees
}

func describeSignerProofs(view *admin.RegistryView, isSelected map[certificate.PublicKey]bool) []SignerProof {
	proofs := []SignerProof{}
	for _, proof := range view.Proofs {
		if isSelected[certificate.PublicKey(proof.PublicKey)] {
			proofs = append(proofs, describeProof(view, proof))
		}
	}
	return proofs
}

// DescribeProofs lists all proofs of equivocation, in the order of the evidence listing.
func DescribeProofs(view *admin.RegistryView) (proofs []SignerProof) {
	for _, proof := range view.Proofs {
		proofs = append(proofs, describeProof(view, proof))
	}
	return proofs
}

func describeProof(view *admin.RegistryView, proof *qcmeshv1.Evidence) SignerProof {
	described := SignerProof{
		EpochName: meshclient.EpochName{Committee: proof.Committee, Epoch: proof.Epoch}, Round: proof.Round,
		Stored: proof.State == qcmeshv1.EvidenceState_EVIDENCE_STATE_STORED,
	}
	described.Signer, _ = view.Signers.FindSignerID(certificate.PublicKey(proof.PublicKey))
	for _, statement := range proof.Statements {
		described.HeadDigests = append(described.HeadDigests, statement.HeadDigest)
	}
	return described
}
