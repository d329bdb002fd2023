package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/history"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const (
	// holdDuration is how long clients and peers may try a group that waits for a restore.
	holdDuration = time.Second
	// maxInterruptedRestoreTime is about the time of a whole restore.
	maxInterruptedRestoreTime = 800 * time.Millisecond
)

// rollbackKind is a fault beyond the stale-disk bound. It happens between two
// stages, and ends with `qcmesh restore` unless it is undone.
type rollbackKind struct {
	name string
	// scope is scopeOwners for exactly a majority, scopeGroup or scopeMesh.
	scope        scope
	keepsAnchors bool
	// revertsAnchors installs the anchors of the snapshots' time. That would make a declaration
	// false, so declared anchors are lost instead.
	revertsAnchors bool
	// isUndone brings the current disks back, after which nothing may be lost or sealed.
	isUndone bool
}

var rollbackKinds = []rollbackKind{
	{name: "rollback of a majority", scope: scopeOwners, keepsAnchors: true},
	{name: "rollback of a majority without anchors", scope: scopeOwners},
	{name: "rollback of a group", scope: scopeGroup, keepsAnchors: true},
	{name: "rollback of a group without anchors", scope: scopeGroup},
	{name: "rollback of the mesh", scope: scopeMesh, keepsAnchors: true},
	{name: "rollback of the mesh without anchors", scope: scopeMesh},
	{name: "rollback of a group, undone", scope: scopeGroup, keepsAnchors: true, isUndone: true},
	{name: "rollback of the mesh, undone", scope: scopeMesh, keepsAnchors: true, isUndone: true},
	{name: "rollback of all machines", scope: scopeMesh, revertsAnchors: true},
}

// takeSnapshots saves the disks to which the next rollback returns.
func (i *injector) takeSnapshots() (err error) {
	for _, n := range i.nodes {
		m := n.getMachine()
		m.pauseProcess()
		err = errors.Join(err, replaceDirectory(n.snapshotDirectory, m.getDataDirectory()), replaceDirectory(n.anchorSnapshotDirectory, m.getAnchorDirectory()))
		m.resumeProcess()
	}
	return errors.Join(err, i.backUpAdminDirectory())
}

func (i *injector) chooseRollbackTargets(scope scope) (targets []*node, groups []topology.GroupID) {
	if scope == scopeMesh {
		for group := range topology.GroupID(i.getGroupCount()) {
			groups = append(groups, group)
		}
		return i.nodes, groups
	}
	group := topology.GroupID(i.random.IntN(i.getGroupCount()))
	targets = i.shuffleOwners(group)
	if scope == scopeOwners {
		targets = targets[:i.layout.Majority()]
	}
	return targets, []topology.GroupID{group}
}

// rollBackAndRestore needs a mesh that is ready and has no open request. The checker requires
// every proof that a client has seen as stored after the restore.
func (i *injector) rollBackAndRestore(ctx context.Context, kind rollbackKind) error {
	targets, groups := i.chooseRollbackTargets(kind.scope)
	kind.revertsAnchors = kind.revertsAnchors && i.config.HasUndeclaredAnchors
	// A node completes a snapshot from its journal, unless a checkpoint has followed. A start writes one.
	if err := i.applyAction(applyToEach(restartNode), &Fault{targets: targets}); err != nil {
		return err
	}
	if err := i.waitUntilReady(ctx, i.nodes); err != nil {
		return &progressError{err}
	}
	// No machine keeps a later proof or update when all have lost their anchors too. The operator
	// must then have exported the evidence, and must have the current admin directory.
	hasLaterState := kind.keepsAnchors || len(targets) < len(i.nodes)
	var options []string
	if !hasLaterState {
		evidencePath := filepath.Join(i.directory, fmt.Sprintf("evidence-%d.json", len(i.stages)))
		if _, err := i.runCommand(ctx, "", "evidence", "export", "--output", evidencePath); err != nil {
			return &progressError{err}
		}
		options = []string{"--evidence", evidencePath}
	}
	if kind.revertsAnchors { // Otherwise the disks are known stale, which no statement may override.
		defer i.suspendResume(groups...)()
	}
	fault := i.logFault(&faultKind{name: kind.name, scope: kind.scope}, targets, 0)
	defer func() { fault.EndMs = time.Since(i.start).Milliseconds() }()
	defer func() {
		for _, n := range targets {
			n.getSpareMachine().killProcess()
		}
	}()
	if hasLaterState && !kind.isUndone {
		var err error
		if options, err = i.rollBackAdminDirectory(groups); err != nil {
			return err
		}
	}
	if err := i.applyAction(newRollbackAction(kind, processRules{mustNotRecover: true}), fault); err != nil {
		return err
	}

	holdStart := time.Since(i.start)
	requests := startTask(ctx, func(ctx context.Context) error { return i.sendWithListings(ctx, i.getStage().SendAudit) })
	if !kind.revertsAnchors { // That equals a power loss, so only the operator can select the groups.
		i.report.addViolation(RuleProgress, i.waitUntilRestoreIsRequested(ctx, targets, groups, options))
	}
	err := errors.Join(loadgen.SleepUntil(ctx, time.Now().Add(holdDuration)), i.inspectProcesses())
	for _, n := range targets {
		n.getMachine().process.rules = processRules{}
	}
	for _, group := range groups {
		i.holds = append(i.holds, history.Outage{Group: group, Verifier: history.AnyVerifier, Start: holdStart, End: time.Since(i.start)})
	}
	if err == nil && kind.isUndone {
		err = i.applyAction(applyToEach(undoRollback), fault)
	} else if err == nil {
		err = i.restoreGroups(ctx, groups, options)
	}
	if err != nil {
		_ = requests.awaitResult(0) // It can only report its cancellation.
		return err
	}
	<-requests.done // Every request ends at its own deadline.
	return requests.awaitResult(0)
}

func newRollbackAction(kind rollbackKind, rules processRules) faultAction {
	installSnapshot := applyToEach(func(_ *injector, n *node) error {
		if kind.isUndone {
			if err := replaceDirectory(n.backupDirectory, n.getMachine().getDataDirectory()); err != nil {
				return err
			}
		}
		if kind.keepsAnchors {
			return replaceDirectory(n.getMachine().getDataDirectory(), n.snapshotDirectory)
		}
		if err := n.installNode(n.getMachine(), n.snapshotDirectory); err != nil || !kind.revertsAnchors {
			return err
		}
		return replaceDirectory(n.getMachine().getAnchorDirectory(), n.anchorSnapshotDirectory)
	})
	start := applyToEach(func(i *injector, n *node) error { return i.startMachine(n.getMachine(), rules) })
	return func(i *injector, fault *Fault) error {
		// The backups that this takes are later than the restored state, and may come back as old disks.
		return errors.Join(applyToEach(killAndBackUp)(i, fault), applyToEach(startLatestStray)(i, fault),
			installSnapshot(i, fault), applyToEach(damageSnapshot)(i, fault), start(i, fault))
	}
}

func undoRollback(i *injector, n *node) error {
	n.getMachine().killProcess()
	return errors.Join(replaceDirectory(n.getMachine().getDataDirectory(), n.backupDirectory), restartNode(i, n))
}

// waitUntilRestoreIsRequested returns once `qcmesh restore` would select exactly
// groups, or a target has recovered, which inspectProcesses reports.
func (i *injector) waitUntilRestoreIsRequested(ctx context.Context, targets []*node, groups []topology.GroupID, options []string) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	return retryUntilSuccess(ctx, func() error {
		if slices.ContainsFunc(targets, func(n *node) bool { return n.getMachine().process.wasReady.Load() }) {
			return nil
		}
		output, err := i.runCommand(ctx, "", slices.Concat(i.listRestoreArguments(), options, []string{"--dry-run", "--json"})...)
		if err != nil {
			return err
		}
		var plan struct{ Groups []topology.GroupID }
		if err := json.Unmarshal(output, &plan); err != nil {
			return err
		}
		if !slices.Equal(plan.Groups, groups) {
			return fmt.Errorf("groups %v wait for a restore, expected %v", plan.Groups, groups)
		}
		i.report.Situations[situationHold]++
		return nil
	})
}

// listRestoreArguments confirms every replaced machine, because none runs between stages. It adopts the replacements, which an old admin/ lacks.
func (i *injector) listRestoreArguments() []string {
	arguments := []string{"restore", "--timeout", progressTimeout.String()}
	for id := range i.replacedNodes {
		arguments = append(arguments, "--confirm-stopped", id.String(), "--adopt", id.String())
	}
	return arguments
}

// restoreGroups starts as soon as the preconditions hold. It kills half of the first
// attempts at a random time, and any other attempt must succeed.
func (i *injector) restoreGroups(ctx context.Context, groups []topology.GroupID, options []string) error {
	groupList := strings.ReplaceAll(strings.Trim(fmt.Sprint(groups), "[]"), " ", ",")
	arguments := slices.Concat(i.listRestoreArguments(), []string{"--group", groupList}, options)
	preconditionCtx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	if err := i.retryCommand(preconditionCtx, "", append(arguments, "--dry-run")...); err != nil {
		return &progressError{err}
	}
	seal := history.Seal{Start: time.Since(i.start), End: math.MaxInt64, ThroughRound: math.MaxUint64, ErasedGroups: groups}
	if i.random.IntN(2) == 0 {
		interruptedCtx, cancel := context.WithTimeout(ctx, i.chooseDuration(0, maxInterruptedRestoreTime))
		defer cancel()
		_, err := i.runCommand(interruptedCtx, "", arguments...)
		i.report.recordSituation(situationInterruptedRestore, err != nil)
	}
	_, err := i.runCommand(ctx, "", arguments...)
	if err == nil {
		seal.End = time.Since(i.start)
	}
	for _, s := range i.stages {
		s.recordRestore(seal)
	}
	if err != nil {
		return &progressError{err}
	}
	return nil
}
