package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/testtools/loadgen"
)

const resumeInterval = 500 * time.Millisecond

// startResuming runs `qcmesh resume` for each group again and again, if the anchors are undeclared.
// With declared anchors every group must recover without it.
func (i *injector) startResuming(ctx context.Context) (stop func()) {
	i.resumeLocks = make([]sync.RWMutex, i.getGroupCount())
	ctx, cancel := context.WithCancel(ctx)
	var operators sync.WaitGroup
	for group := range i.resumeLocks {
		operators.Go(func() {
			for i.config.HasUndeclaredAnchors && loadgen.SleepUntil(ctx, time.Now().Add(resumeInterval)) == nil {
				if lock := &i.resumeLocks[group]; lock.TryLock() {
					// It fails while other faults last. A group that stays down breaks RuleProgress.
					_, _ = i.runCommand(ctx, "", "resume", "--group", fmt.Sprint(group), "--yes", commandTimeout)
					lock.Unlock()
				}
			}
		})
	}
	return func() {
		cancel()
		operators.Wait()
	}
}

// suspendResume waits for running commands, and prevents further ones for groups until allow is called.
func (i *injector) suspendResume(groups ...topology.GroupID) (allow func()) {
	for _, group := range groups {
		i.resumeLocks[group].RLock()
	}
	return func() {
		for _, group := range groups {
			i.resumeLocks[group].RUnlock()
		}
	}
}

// checkStartWithDeadSite kills the healthy mesh, and starts it without one site. The other nodes must
// recover, though not before a statement if their anchors are undeclared, and must repeat every answer.
func (i *injector) checkStartWithDeadSite(ctx context.Context) error {
	all, groups := i.chooseRollbackTargets(scopeMesh)
	var survivors []*node
	for _, group := range groups {
		owners := i.shuffleOwners(group)
		survivors = append(survivors, owners[len(i.selectSite(owners)):]...)
	}
	allowResume := i.suspendResume(groups...)
	fault := i.logFault(&faultKind{name: "start of the mesh without one site", scope: scopeMesh}, all, 0)
	err := i.applyAction(func(*injector, *Fault) error {
		i.killAll()
		return applyToEach(func(i *injector, n *node) error {
			return i.startMachine(n.getMachine(), processRules{mustNotRecover: i.config.HasUndeclaredAnchors})
		})(i, &Fault{targets: survivors})
	}, fault)
	if err == nil && i.config.HasUndeclaredAnchors {
		err = errors.Join(loadgen.SleepUntil(ctx, time.Now().Add(2*holdDuration)), i.inspectProcesses())
		for _, n := range survivors {
			n.getMachine().process.rules = processRules{}
		}
	}
	allowResume()
	if err != nil {
		return err
	}
	err = i.waitUntilReady(ctx, survivors)
	fault.EndMs = time.Since(i.start).Milliseconds()
	if err == nil {
		i.report.Situations[situationDeadSite]++
		err = i.getStage().auditCertificates(ctx)
	}
	if err != nil {
		return &progressError{err}
	}
	return nil
}
