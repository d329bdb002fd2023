// Package explain predicts the verdict on a certificate, and says in plain words what causes it
// and what to do. It does no I/O, and applies the verifiers' own rules, those of package verdict.
package explain

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/operations/meshclient"
	"github.com/wilhaven/qcmesh/internal/operations/reports"
)

// maxListedNames bounds a list of committees or epochs in a sentence.
const maxListedNames = 5

// Explanation is a prediction. Unlike a verdict, it permits no payment.
type Explanation struct {
	meshclient.EpochName
	Round           uint64 `json:"round,string"`
	ExpectedVerdict string `json:"expectedVerdict"`
	ExpectedReason  string `json:"expectedReason"`
	// Group and the fields through Signers are absent if the epoch is unknown.
	Group     *topology.GroupID `json:"group,omitempty"`
	Weight    *int              `json:"weight,omitempty"`
	Threshold int               `json:"threshold,omitempty"`
	// Signers has one element per signature, in the certificate's order.
	Signers                 []Signer `json:"signers,omitempty"`
	PossiblyAcceptedDigests [][]byte `json:"possiblyAcceptedDigests,omitempty"`
	HistoryIncomplete       bool     `json:"historyIncomplete,omitempty"`
	// Findings are sentences. The first is the cause of the verdict.
	Findings []string `json:"findings"`
	Steps    []Step   `json:"steps"`
}

// Step is something for the operator to do.
type Step struct {
	Text string `json:"text"`
	// Arguments, if any, are those of the qcmesh command that helps with it.
	Arguments []string `json:"arguments,omitempty"`
}

func (e *Explanation) setVerdict(verdict certificate.Verdict, reason certificate.Reason) {
	e.ExpectedVerdict, e.ExpectedReason = verdict.String(), reason.String()
}

func (e *Explanation) addFinding(format string, arguments ...any) {
	e.Findings = append(e.Findings, fmt.Sprintf(format, arguments...))
}

func (e *Explanation) addStep(text string, arguments ...string) {
	e.Steps = append(e.Steps, Step{text, arguments})
}

// ExplainCertificate explains signed, which must be well-formed, by the view of its key.
func ExplainCertificate(signed *certificate.Certificate, view *reports.KeyView) *Explanation {
	e := &Explanation{EpochName: meshclient.EpochName{Committee: signed.Committee, Epoch: signed.Epoch}, Round: signed.Round}
	e.setVerdict(certificate.VerdictHold, certificate.ReasonNoMajority)
	switch {
	case view.Status.Registry == meshclient.SplitView:
		e.addFinding("Two nodes have different registry logs. A node that has seen such a split view holds every request.")
		e.addStep(`Find those nodes, and follow "Split view" in docs/operations.md.`, "status")
	case view.Log.State == nil:
		e.addFinding("No group has a ready majority, and no node returns the registry.")
		e.explainOutage(view.Status, topology.RegistryGroup)
	case view.Epoch == nil && view.Log.Source != "":
		e.addFinding("The epoch is not in the registry log of %s, and only group 0 can say whether it is registered.", view.Log.Source)
		e.explainOutage(view.Status, topology.RegistryGroup)
	case view.Epoch == nil:
		e.explainUnknownEpoch(view)
	default:
		newEvaluation(e, signed, view).explainDecision()
	}
	if view.Latest != nil {
		e.explainMissingEntries(ExplainCertificate(signed, view.Latest), view.Status)
	}
	if view.Log.Warning != "" {
		e.addFinding("Note: %s.", view.Log.Warning)
	}
	return e
}

// explainMissingEntries adds what changes once the key's group has the registry entries by which latest is explained.
func (e *Explanation) explainMissingEntries(latest *Explanation, status *meshclient.Status) {
	e.addFinding("Group %d owns this key, and lacks registry changes that affect this epoch. It decides without them until they arrive.", *e.Group)
	if len(status.AwaitedGroups) > 0 {
		e.addFinding("The pending changes wait for %s.", status.DescribeAwaitedGroups())
	}
	if latest.ExpectedReason != e.ExpectedReason {
		e.addFinding("With them, the mesh would %s this certificate (%s). %s", latest.ExpectedVerdict, latest.ExpectedReason, latest.Findings[0])
		e.Steps = nil
		e.addStep("Do not submit this certificate, and do not reissue its release, before the group has those changes. Then explain it again.")
	}
	e.addStep(fmt.Sprintf("Check the network between group %d and group 0.", *e.Group), "status")
}

func (e *Explanation) explainUnknownEpoch(view *reports.KeyView) {
	e.setVerdict(certificate.VerdictHold, certificate.ReasonUnknownCommittee)
	state := view.Log.State
	if numbers := state.Epochs.ListEpochNumbers(e.Committee); len(numbers) > 0 {
		e.addFinding("Committee %s has no epoch %d. Its highest registered epochs are %v.", e.Committee, e.Epoch, numbers[max(len(numbers)-maxListedNames, 0):])
		e.addStep("See which epochs are active. If the approvers signed for the wrong one, have them sign again.", "committee", e.Committee)
	} else {
		e.addFinding("Mesh %q has no committee %s.", view.Mesh, e.Committee)
		if similar := slices.DeleteFunc(slices.Clone(state.Epochs.ListCommittees()), func(name string) bool { return !strings.EqualFold(name, e.Committee) }); len(similar) > 0 {
			e.addFinding("Names are case-sensitive, and it has %s.", strings.Join(similar[:min(len(similar), maxListedNames)], ", "))
		}
		e.addStep("Check the committee's name, and that this is the right mesh.", "committee")
	}
	e.addStep("If the epoch should exist, register it. The same certificate then gets a verdict.", "registry", "apply", "REGISTRY_FILE")
}

// explainOutage describes a group of which no majority answers.
func (e *Explanation) explainOutage(status *meshclient.Status, id topology.GroupID) {
	group := status.FindGroup(id)
	if group == nil {
		e.addFinding("The address book lacks group %d.", id)
		e.addStep("Publish the address book again, from the newest copy of the admin directory.", "topology", "activate")
		return
	}
	majority := topology.Layout{Replicas: len(group.Nodes)}.Majority()
	e.addFinding("Group %d has %d ready owners of %d, and needs %d.", id, group.ReadyCount, len(group.Nodes), majority)
	if group.Health != meshclient.Unavailable {
		e.addFinding("They do not complete a read, so they may be cut off from each other.")
	}
	var down []string
	for _, node := range group.Nodes {
		address := node.Endpoint
		if node.Site != "" {
			address += " in site " + node.Site
		}
		if node.Error != "" {
			down = append(down, node.ID)
			e.addFinding("%s at %s does not count: %s.", node.ID, address, node.Error)
		} else if group.Advice != "" && (node.NeedsResume || node.NeedsRestore) {
			e.addFinding("%s at %s waits for an operator.", node.ID, address)
		} else if !node.Ready {
			e.addFinding("%s at %s waits for %s.", node.ID, address, node.WaitingFor)
		}
	}
	if len(down) > 0 {
		e.addStep(fmt.Sprintf("Start %s, each on its own host, or repair the network to them. MESH_DIRECTORY has that host's nodes/, and is /var/lib/qcmesh with systemd.",
			strings.Join(down, ", ")), "node", "--directory", "MESH_DIRECTORY", "--id", down[0])
		e.addStep("Only if a machine is permanently lost, replace its node.", "topology", "replace", "NODE", "--host", "NEW_HOST")
	}
	if group.Advice != "" {
		e.addStep(fmt.Sprintf("Group %d waits for an operator: %s.", id, group.Advice))
	}
	e.addStep("Follow the recovery. Restart no node because it is not ready.", "status")
}
