package explain

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/base/bitset"
	"github.com/wilhaven/qcmesh/internal/model/registry"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/model/verdict"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// evaluation explains a certificate of a registered epoch.
type evaluation struct {
	*Explanation
	signed     *certificate.Certificate
	view       *reports.KeyView
	facts      verdict.Facts
	decision   verdict.Decision
	signatures verdict.Signatures
	// dissenting are the members with a recorded statement for another digest.
	dissenting bitset.Set
	// newlyConflicting are the members against which a submission of the certificate would be new evidence.
	newlyConflicting bitset.Set
	// marks are the digests that may have been accepted.
	marks []certificate.Digest
}

func newEvaluation(e *Explanation, signed *certificate.Certificate, view *reports.KeyView) *evaluation {
	epoch := view.Epoch
	v := &evaluation{Explanation: e, signed: signed, view: view, facts: verdict.Facts{Epoch: epoch, Relations: view.Log.State.Signers.Resolve(epoch), Round: signed.Round}}
	v.checkSignatures()
	v.joinRecord()
	v.decision = verdict.Evaluate(&v.facts)
	e.Group, e.Weight, e.Threshold = new(epoch.Stripes.Locate(signed.Key)), new(v.decision.Counted.Count()), epoch.Threshold
	for position := range signed.Signatures {
		e.Signers = append(e.Signers, v.describeSigner(position))
	}
	return v
}

// joinRecord adds the facts that an owner would have after it has joined the certificate into the record.
func (v *evaluation) joinRecord() {
	record := v.view.Record
	var recorded bitset.Set
	for _, statement := range record.GetStatements() {
		member := v.selectMembers(statement.PublicKey)
		v.facts.Conflicting |= recorded & member
		recorded |= member
		if !slices.Equal(statement.HeadDigest, v.signed.HeadDigest[:]) {
			v.dissenting |= member
		}
	}
	v.facts.Unlogged = v.selectMembers(record.GetUnloggedSigners()...) &^ v.view.Epoch.Accused
	v.newlyConflicting = v.dissenting & v.facts.Valid &^ v.facts.Conflicting &^ v.facts.Unlogged &^ v.view.Epoch.Accused
	v.facts.Conflicting |= v.dissenting & v.facts.Valid
	v.PossiblyAcceptedDigests, v.HistoryIncomplete = record.GetPossiblyAcceptedDigests(), v.view.Epoch.MayLackHistory(v.Round)
	for _, digest := range v.PossiblyAcceptedDigests {
		if len(digest) == len(certificate.Digest{}) {
			v.marks = append(v.marks, certificate.Digest(digest))
		}
	}
}

func (v *evaluation) explainDecision() {
	switch {
	case v.view.Record == nil:
		v.explainUnreadRecord()
		return
	case v.view.Log.State.IsSuspended(v.view.Epoch, v.Round):
		v.addFinding("`qcmesh registry prune` has suspended this epoch, to check that it is unused. Its owners hold every request meanwhile.")
		v.addStep("Wait for that command. If it was interrupted, repeat it with the same age, which ends the suspension.", "registry", "prune", "--older-than", "AGE")
	case v.decision.Verdict == certificate.VerdictAccept:
		v.explainAcceptance()
	case v.decision.Verdict == certificate.VerdictHold:
		v.explainPendingEvidence()
	case v.decision.Reason == certificate.ReasonSealed:
		v.explainSeal()
	default:
		v.explainLowWeight()
	}
	if v.newlyConflicting != 0 {
		v.addFinding("WARNING: the mesh has not seen this certificate. Submitting it permanently quarantines %s, which signed another digest for this round.",
			strings.Join(v.listIDs(v.newlyConflicting), ", "))
	}
	if excluded := v.getExcluded(); excluded != 0 {
		v.addStep("See why a signer no longer counts, and which other committees it affects.", "signer", "show", v.listIDs(excluded)[0])
	}
}

// getExcluded returns the certificate's signers that the registry log excludes.
func (v *evaluation) getExcluded() bitset.Set {
	return v.signatures.Present&v.view.Epoch.Accused | v.facts.Valid&v.view.Epoch.Revoked
}

func (v *evaluation) explainUnreadRecord() {
	if v.view.RecordError != nil {
		v.addFinding("Group %d owns this key and has ready owners, but no majority of them returned its record: %v.", *v.Group, v.view.RecordError)
		v.addStep("Look for a partition between those owners, a stalled disk or an overload.", "status")
	} else {
		v.addFinding("Group %d owns this key, and cannot decide.", *v.Group)
		v.explainOutage(v.view.Status, *v.Group)
	}
	if v.decision.Verdict == certificate.VerdictRefuse {
		v.addFinding("Once the group decides, it will refuse: %s", v.describeRefusal())
	} else {
		v.addFinding("The signatures have weight %d, and the threshold is %d. The key's record is unknown, and can only lower the weight.", *v.Weight, v.Threshold)
	}
}

func (v *evaluation) describeRefusal() string {
	if v.decision.Reason == certificate.ReasonSealed {
		return "the round is sealed."
	}
	return fmt.Sprintf("the weight is %d, below the threshold of %d.", *v.Weight, v.Threshold)
}

func (v *evaluation) explainAcceptance() {
	v.setVerdict(certificate.VerdictAccept, certificate.ReasonQuorumMet)
	v.addFinding("%d independent members have signed, and the threshold is %d.", *v.Weight, v.Threshold)
	if slices.Contains(v.marks, v.signed.HeadDigest) {
		v.addFinding("This digest may already have been accepted, and paid.")
		v.addRecordStep("See when, and for which client.")
	}
	for _, node := range v.view.Status.FindGroup(*v.Group).Nodes {
		if node.ConnectionRefusal != "" {
			v.addFinding("Its owner %s has refused a client in the last five minutes: %s.", node.ID, node.ConnectionRefusal)
		}
	}
	v.addStep("This is no verdict. Pay only after the mesh has accepted the certificate, and once per release ID.", "verify", CertificatePlaceholder)
	v.addStep("If a service still gets a hold, the cause is on its side or has passed. With no_majority, it cannot reach the owners: read its gateway's log. " +
		"With overloaded, it exceeds its share of a limit: see the metrics qcmesh_limit_* in docs/operations.md.")
}

// CertificatePlaceholder stands for the certificate's path in Step.Arguments.
const CertificatePlaceholder = "CERTIFICATE_FILE"

func (v *evaluation) explainPendingEvidence() {
	v.setVerdict(certificate.VerdictHold, certificate.ReasonEvidencePending)
	v.addFinding("The certificate reaches the threshold of %d only with %s, against which an owner has a proof of equivocation. "+
		"It will be refused once that proof is in the registry log.", v.Threshold, strings.Join(v.listIDs(v.facts.Unlogged&v.facts.Valid), ", "))
	if status := v.view.Status; !status.HasMajority(topology.RegistryGroup) {
		v.explainOutage(status, topology.RegistryGroup)
	} else if advice := status.FindGroup(topology.RegistryGroup).Advice; advice != "" {
		v.addStep(fmt.Sprintf("Group 0 waits for an operator: %s.", advice))
	} else {
		v.addStep(fmt.Sprintf("If the proof stays pending, check the network between group %d and group 0.", *v.Group), "evidence", "list")
	}
	v.adviseOnSigners()
}

func (v *evaluation) explainSeal() {
	v.setVerdict(certificate.VerdictRefuse, certificate.ReasonSealed)
	epoch, sealer := v.view.Epoch, "The authority"
	if epoch.IsRestored() {
		sealer = "A restore"
	}
	lastRound, _ := epoch.GetLastSealedRound()
	if lastRound == registry.AllRounds {
		v.addFinding("%s has sealed this epoch, so it accepts nothing, whoever signs.", sealer)
	} else {
		v.addFinding("%s has sealed this epoch through round %d, so those rounds accept nothing, whoever signs.", sealer, lastRound)
	}
	if stored, isStored := v.view.Log.State.Epochs.GetLastStoredSealedRound(epoch); !isStored || stored < v.Round {
		v.addFinding("The seal is still pending, so a group that lacks it may accept other keys in its range.")
		if len(v.view.Status.AwaitedGroups) > 0 {
			v.addFinding("It waits for %s.", v.view.Status.DescribeAwaitedGroups())
		}
	}
	if !v.adviseReconciliation() {
		v.addStep("To release the payment, have it signed for a round and an epoch that are not sealed.", "committee", v.Committee)
	}
}

func (v *evaluation) explainLowWeight() {
	v.setVerdict(certificate.VerdictRefuse, verdict.RefineReason(v.decision.Reason, v.signed.HeadDigest, v.marks))
	v.addFinding("%d of its %d signatures count, and the threshold is %d.", *v.Weight, len(v.Signers), v.Threshold)
	if !v.adviseReconciliation() {
		v.adviseOnSigners()
	}
}

// adviseReconciliation reports whether another service may have acted on the key.
func (v *evaluation) adviseReconciliation() (isNeeded bool) {
	for _, digest := range v.PossiblyAcceptedDigests {
		if slices.Equal(digest, v.signed.HeadDigest[:]) {
			v.addFinding("This digest may have been accepted earlier, and paid.")
		} else {
			v.addFinding("Another digest, %s, may have been accepted for this round, and paid.", base64.StdEncoding.EncodeToString(digest))
		}
	}
	if v.HistoryIncomplete {
		v.addFinding("This key was pruned or restored, so the mesh cannot list all that it accepted.")
	}
	if len(v.PossiblyAcceptedDigests) == 0 && !v.HistoryIncomplete {
		return false
	}
	v.addRecordStep("Do not pay, and do not reissue yet. Compare the ledger with what the mesh has recorded.")
	if v.getExcluded() != 0 {
		v.addStep(`List every release that has lost its quorum, and follow "Reconcile" in docs/operations.md.`, "evidence", "exposure", "--all", "--quorum-lost")
	}
	return true
}

// adviseOnSigners names the members whose signatures would help. It omits those for which one would be an equivocation.
func (v *evaluation) adviseOnSigners() {
	epoch, relations := v.view.Epoch, v.facts.Relations
	usable := (bitset.Only(len(epoch.Members)) - 1) &^ epoch.Accused &^ epoch.Revoked &^ v.facts.Unlogged &^ v.facts.Conflicting
	if attainable := relations.SelectIndependent(usable).Count(); attainable < v.Threshold {
		if v.newlyConflicting != 0 {
			v.addRecordStep("Find out why its signers have signed two digests for one round.")
			return
		}
		v.addFinding("All members together have weight %d, so this epoch can accept no certificate.", attainable)
		v.addStep(`Register a new epoch, seal this one, and have the release signed again, as "After an equivocation" in docs/operations.md shows.`, "committee", v.Committee)
		return
	}
	usable &^= v.dissenting
	if relations.SelectIndependent(usable).Count() < v.Threshold {
		v.addFinding("%s signed another digest for this round, and must not sign this one.", strings.Join(v.listIDs(v.dissenting), ", "))
		v.addRecordStep("Too few members remain. Find out what the other digest is, and have this release signed for a new round.")
		return
	}
	v.addStep(fmt.Sprintf("The weight must rise by %d. Get signatures from %s, and submit the certificate again.",
		v.Threshold-*v.Weight, strings.Join(v.listIDs(v.selectCandidates(usable)), ", ")), v.buildSignArguments()...)
}

// buildSignArguments names the mesh, which a signer's machine does not know. `sign` extends only a certificate that has a valid signature.
func (v *evaluation) buildSignArguments() []string {
	source := []string{"--certificate", CertificatePlaceholder}
	if !slices.ContainsFunc(v.signed.Signatures, func(signed certificate.Signature) bool { return v.isAuthentic(v.view.Mesh, &signed) }) {
		source = append(v.formatKeyFlags(), "--digest", base64.StdEncoding.EncodeToString(v.signed.HeadDigest[:]))
	}
	return slices.Concat([]string{"sign", "--mesh", v.view.Mesh}, source, []string{"--output", "NEW_FILE", "KEY_FILE"})
}

// selectCandidates returns those of usable that have not signed, without those that can only replace a relative.
func (v *evaluation) selectCandidates(usable bitset.Set) bitset.Set {
	relations, unsigned := v.facts.Relations, usable&^v.facts.Valid
	var independent bitset.Set
	for index := range unsigned.All() {
		if relations.Related(index)&v.decision.Counted == 0 {
			independent |= bitset.Only(index)
		}
	}
	if relations.SelectIndependent(usable&v.facts.Valid|independent).Count() >= v.Threshold {
		return independent
	}
	return unsigned
}

func (v *evaluation) addRecordStep(text string) {
	v.addStep(text, append([]string{"record"}, v.formatKeyFlags()...)...)
}

func (v *evaluation) formatKeyFlags() []string {
	return []string{"--committee", v.Committee, "--epoch", strconv.FormatUint(v.Epoch, 10), "--round", strconv.FormatUint(v.Round, 10)}
}
