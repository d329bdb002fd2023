package chaos

import (
	"os"
	"time"
)

// The faults of this file run a second process for one node.
var (
	duplicatedNode = faultKind{
		name: "duplicated node", scope: scopeRecoveredOwner, duration: longFaultDuration, copiesMachine: true,
		inject: applyToEach(startDuplicate), heal: applyToEach(retirePredecessor),
	}
	strayCopy = faultKind{name: "stray copy", scope: scopeOwners, inject: applyToEach(startStrayCopy), heal: applyToEach(killSpareMachine)}
	// Without root, a stopped process is the only snapshot of memory. The node goes on
	// from a copy of its machine, and then returns to the stopped process, which has
	// run no recovery and lacks what the copy acknowledged.
	memorySnapshot = faultKind{
		name: "memory snapshot", scope: scopeRecoveredOwner, duration: maxFaultDuration, copiesMachine: true,
		inject: applyToEach(continueAfterSnapshot), heal: applyToEach(revertToSnapshot),
		next: &faultKind{name: "resumed snapshot", scope: scopeRecoveredOwner, duration: time.Second, heal: applyToEach(restartNode)},
	}
)

// startClone starts a copy of the node's paused machine, anchor included, and
// moves the node's address to it.
func startClone(i *injector, n *node, rules processRules) error {
	original, clone := n.getMachine(), n.getSpareMachine()
	if err := replaceDirectory(clone.getNodeDirectory(), original.getNodeDirectory()); err != nil {
		return err
	}
	original.process.rules.allowedExitStatus = exitSuperseded
	i.moveAddress(n, clone)
	return i.startMachine(clone, rules)
}

// startDuplicate makes the node's address lead to either of two copies, so either
// may supersede the other.
func startDuplicate(i *injector, n *node) error {
	original := n.getMachine()
	original.pauseProcess()
	defer original.resumeProcess()
	n.predecessor.Store(original)
	return startClone(i, n, processRules{allowedExitStatus: exitSuperseded})
}

// retirePredecessor ends the older copy if other faults kept it from learning that
// it is superseded. The newer copy starts again unless it has recovered.
func retirePredecessor(i *injector, n *node) error {
	n.predecessor.Swap(nil).killProcess()
	if m := n.getMachine(); m.process != nil && m.process.wasReady.Load() {
		m.process.rules = processRules{}
		return nil
	}
	if i.config.HasUndeclaredAnchors { // The copy may lack writes, so a later statement must not vouch for it.
		n.getMachine().killProcess()
		if err := os.RemoveAll(n.getMachine().getAnchorDirectory()); err != nil {
			return err
		}
	}
	return restartNode(i, n)
}

// getStrayRules returns the rules for a process that the node's address does not lead to.
// A node without peers has nobody to ask.
func (i *injector) getStrayRules() processRules {
	return processRules{allowedExitStatus: exitSuperseded, mustNotRecover: i.layout.Replicas > 1}
}

// startStrayCopy starts the node's backup, or its current disk, on a machine that its
// address does not lead to. The node itself must not notice.
func startStrayCopy(i *injector, n *node) error {
	stray := n.getSpareMachine()
	if err := n.installNode(stray, n.backupDirectory); err != nil {
		return err
	}
	if i.random.IntN(2) == 0 {
		if err := n.getMachine().copyDisk(stray.getDataDirectory()); err != nil {
			return err
		}
	}
	return i.startMachine(stray, i.getStrayRules())
}

func killSpareMachine(_ *injector, n *node) error {
	n.getSpareMachine().killProcess()
	return nil
}

func continueAfterSnapshot(i *injector, n *node) error {
	n.getMachine().pauseProcess()
	return startClone(i, n, processRules{})
}

func revertToSnapshot(i *injector, n *node) error {
	i.report.recordSituation(situationRevertedSnapshot, n.getMachine().process.wasReady.Load())
	n.getMachine().killProcess()
	i.moveAddress(n, n.getSpareMachine())
	return resumeNode(i, n)
}
