package chaos

import (
	"fmt"
	"slices"
	"strings"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
)

// Rules that a chaos run checks in addition to those of the history.
const (
	// RuleCrash forbids any panic, and any exit of a node, except that of a second
	// copy, of a revoked node or of a node on a foreign disk.
	RuleCrash history.Rule = "crash"
	// RuleProgress requires that, once the faults have ended, every node recovers,
	// every command succeeds, every request is decided, every revoked client is
	// rejected, and every equivocation on an unsealed key becomes stored evidence.
	RuleProgress history.Rule = "progress"
	// RuleReadiness forbids the recovery of a stray copy, of a node on a foreign disk,
	// of a rolled-back majority before its restore, and of undeclared anchors before a statement.
	RuleReadiness history.Rule = "false-readiness"
)

// Situation names a dangerous state that a run should reach.
type Situation string

const (
	situationOverlap            Situation = "faults that overlapped an earlier one in a group"
	situationStaleRecovery      Situation = "recoveries from an old, empty, corrupt or copied disk"
	situationExit               Situation = "exits of a second copy, a revoked node or a node on a foreign disk"
	situationRevertedSnapshot   Situation = "memory snapshots that resumed after a later copy had recovered"
	situationHold               Situation = "rollbacks that were held and asked for a restore"
	situationInterruptedRestore Situation = "restores that were killed and run again"
	situationOldAdminRestore    Situation = "restores from an older admin directory"
	situationDamagedSnapshot    Situation = "rolled-back disks that were damaged too"
	situationStrayInRollback    Situation = "stray copies on a disk that a rollback replaced"
	situationDeadSite           Situation = "starts of the whole mesh without one site"
	situationSealed             Situation = "timed requests refused because of a seal or a prune"
	situationRollback           Situation = "conflicts sent after an owner lost its disk since the first answer"
	situationRace               Situation = "conflicts sent before the first digest was answered"
	situationNoMajority         Situation = "requests sent while their group had no majority"
	situationIsolatedClient     Situation = "requests for direct votes from a client that was cut off from a working majority"
	situationIsolated           Situation = "requests sent to a verifier that was down or cut off from a working majority"
	situationPendingEvidence    Situation = "answers with evidence that was not stored yet"
	situationQuarantine         Situation = "quorums refused because of evidence from another committee"
	situationQuorumLost         Situation = "refusals of a quorum that may have been accepted earlier"
)

var situations = []Situation{
	situationOverlap, situationStaleRecovery, situationExit, situationRevertedSnapshot, situationHold, situationInterruptedRestore, situationSealed,
	situationDeadSite, situationOldAdminRestore, situationDamagedSnapshot, situationStrayInRollback, situationRollback, situationRace,
	situationNoMajority, situationIsolatedClient, situationIsolated, situationPendingEvidence, situationQuarantine, situationQuorumLost,
}

// Report is the outcome of a run.
type Report struct {
	Seed uint64 `json:"seed"`
	// Directory holds the mesh, its logs and the histories, if there is a violation.
	Directory  string            `json:"directory,omitempty"`
	Faults     []*Fault          `json:"faults"`
	Situations map[Situation]int `json:"situations"`
	history.Report
}

func newReport(seed uint64) *Report {
	report := &Report{Seed: seed, Situations: make(map[Situation]int)}
	for _, situation := range situations {
		report.Situations[situation] = 0
	}
	return report
}

// addViolation does nothing if cause is nil.
func (r *Report) addViolation(rule history.Rule, cause error) {
	if cause != nil {
		r.AddViolation(rule, "%v", cause)
	}
}

func (r *Report) recordSituation(situation Situation, isReached bool) {
	if isReached {
		r.Situations[situation]++
	}
}

func (f *Fault) affectsGroup(layout topology.Layout, group topology.GroupID) bool {
	return slices.ContainsFunc(f.Nodes, func(id topology.NodeID) bool { return layout.Group(id) == group })
}

// recordSituations adds the situations that follow from the fault log and the stages.
func (r *Report) recordSituations(layout topology.Layout, stages []*history.History) {
	for index, fault := range r.Faults {
		r.recordSituation(situationOverlap, slices.ContainsFunc(r.Faults[:index], func(earlier *Fault) bool {
			return earlier.EndMs > fault.StartMs &&
				slices.ContainsFunc(fault.Nodes, func(id topology.NodeID) bool { return earlier.affectsGroup(layout, layout.Group(id)) })
		}))
	}
	for _, recorded := range stages {
		r.countRequestSituations(layout, recorded)
	}
}

func (r *Report) countRequestSituations(layout topology.Layout, h *history.History) {
	// Each contested key has its own committee, and operations are in schedule order.
	contested := make(map[uint32][2]*history.Operation)
	for index := range h.Operations {
		o := &h.Operations[index]
		hasOutage := func(verifier history.Verifier, isAtClient bool) bool {
			return slices.ContainsFunc(h.Outages, func(outage history.Outage) bool {
				return outage.Verifier == verifier && outage.IsAtClient == isAtClient && outage.CoversStart(o)
			})
		}
		lacksMajority := hasOutage(history.AnyVerifier, false)
		r.recordSituation(situationNoMajority, lacksMajority)
		r.recordSituation(situationIsolatedClient, !lacksMajority && hasOutage(history.AnyVerifier, true))
		r.recordSituation(situationIsolated, o.Verifier != history.AnyVerifier && hasOutage(o.Verifier, false))
		r.recordSituation(situationPendingEvidence, o.EvidencePending != 0)
		r.recordSituation(situationQuarantine, o.Kind == history.KindProbe && o.IsRefused() && o.Reason != certificate.ReasonSealed)
		r.recordSituation(situationSealed, o.Kind != history.KindUntimed && o.Reason == certificate.ReasonSealed)
		r.recordSituation(situationQuorumLost, o.Reason == certificate.ReasonQuorumLost && o.Valid.Count() >= int(o.Threshold))
		if pair := contested[o.Committee]; o.Kind == history.KindConflict && pair[o.Digest] == nil {
			pair[o.Digest] = o
			contested[o.Committee] = pair
		}
	}
	for _, pair := range contested {
		answeredMs, conflictMs := pair[0].End.Milliseconds(), pair[1].Start.Milliseconds()
		r.recordSituation(situationRace, pair[1].Start < pair[0].End)
		r.recordSituation(situationRollback, slices.ContainsFunc(r.Faults, func(f *Fault) bool {
			return f.kind.scope.isDiskLoss() && answeredMs < f.StartMs && f.StartMs < conflictMs && f.affectsGroup(layout, pair[0].Group)
		}))
	}
}

// String formats the report for a terminal.
func (r *Report) String() string {
	var text strings.Builder
	counts := make(map[string]int)
	for _, fault := range r.Faults {
		counts[fault.Kind]++
	}
	fmt.Fprintf(&text, "Faults with seed %d:\n", r.Seed)
	for _, kind := range faultKinds {
		fmt.Fprintf(&text, "%7d  %s\n", counts[kind.name], kind.name)
	}
	for _, kind := range rollbackKinds {
		fmt.Fprintf(&text, "%7d  %s\n", counts[kind.name], kind.name)
	}
	fmt.Fprintln(&text, "\nSituations reached:")
	for _, situation := range situations {
		fmt.Fprintf(&text, "%7d  %s\n", r.Situations[situation], situation)
	}
	fmt.Fprintf(&text, "\n%s", &r.Report)
	if r.Directory != "" {
		fmt.Fprintf(&text, "The disks, logs and histories are in %s\n", r.Directory)
	}
	return text.String()
}
