package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// scope says which nodes a fault may target.
type scope uint8

const (
	// scopeOwners is up to a majority of a group's owners that have no other fault.
	scopeOwners scope = iota
	// scopeStaleDisks is like scopeOwners, but the fault loses acknowledged writes,
	// so it must leave a majority of the group's disks current.
	scopeStaleDisks
	// scopeRecoveredOwner is like scopeStaleDisks, for one owner that has recovered.
	scopeRecoveredOwner
	// scopeNetwork is some of a group's owners, and perhaps other nodes.
	scopeNetwork
	// scopeMinority is the largest minority of a group's owners.
	scopeMinority
	// scopeGroup is all of a group's owners that have no other fault.
	scopeGroup
	scopeMesh
)

func (s scope) isPartition() bool { return s == scopeNetwork || s == scopeMinority }
func (s scope) isDiskLoss() bool  { return s == scopeStaleDisks || s == scopeRecoveredOwner }

// faultAction changes the state of the targets.
type faultAction func(i *injector, targets []*node) error

type faultKind struct {
	name         string
	scope        scope
	inject, heal faultAction
}

var (
	partition = newPartition("partition", func(inside, outside *machine) []link { return []link{{inside, outside}, {outside, inside}} })
	slowDisk  = newMarkerFault("slow disk", slowDiskMarker)
	oldDisk   = newDiskLoss("old disk", func(_ *injector, n *node, data string) error { return replaceDirectory(data, n.backupDirectory) })
)

var faultKinds = []faultKind{
	{"kill", scopeOwners, applyToEach(killAndBackUp), applyToEach(restartNode)},
	{"pause", scopeOwners, applyToEach(pauseNode), applyToEach(resumeNode)},
	partition,
	newPartition("outbound partition", func(inside, outside *machine) []link { return []link{{inside, outside}} }),
	newPartition("inbound partition", func(inside, outside *machine) []link { return []link{{outside, inside}} }),
	slowDisk,
	newMarkerFault("full disk", fullDiskMarker),
	newMarkerFault("failing fsync", failingSyncMarker),
	oldDisk,
	newDiskLoss("empty disk", func(_ *injector, _ *node, data string) error { return os.RemoveAll(data) }),
	newDiskLoss("corrupt disk", func(i *injector, _ *node, data string) error { return corruptDirectory(data, i.random) }),
	{"duplicated node", scopeRecoveredOwner, applyToEach(startDuplicate), applyToEach(retirePredecessor)},
	{"majority swap", scopeMinority, partition.inject, partition.heal}, // see injector.swapMajority
	{"power loss", scopeGroup, slowDisk.inject, cutPower},
	{"whole-mesh restart", scopeMesh, applyToEach(killAndBackUp), applyToEach(restartNode)},
}

func applyToEach(action func(*injector, *node) error) faultAction {
	return func(i *injector, targets []*node) error {
		for _, n := range targets {
			if err := action(i, n); err != nil {
				return err
			}
		}
		return nil
	}
}

// killAndBackUp renews some backups, so that old disks have different ages.
func killAndBackUp(i *injector, n *node) error {
	if n.getMachine().killProcess(); i.random.IntN(3) > 0 {
		return nil
	}
	return replaceDirectory(n.backupDirectory, n.getMachine().getDataDirectory())
}

func restartNode(_ *injector, n *node) error { return n.getMachine().startProcess() }

func pauseNode(_ *injector, n *node) error {
	n.getMachine().pauseProcess()
	return nil
}

func resumeNode(_ *injector, n *node) error {
	n.getMachine().resumeProcess()
	return nil
}

func newPartition(name string, selectLinks func(inside, outside *machine) []link) faultKind {
	changeBlocks := func(change int) faultAction {
		return func(i *injector, targets []*node) error {
			others := slices.DeleteFunc(slices.Clone(i.nodes), func(n *node) bool { return slices.Contains(targets, n) })
			var links []link
			for _, inside := range listMachines(targets) {
				for _, outside := range listMachines(others) {
					links = append(links, selectLinks(inside, outside)...)
				}
			}
			if change < 0 && i.random.IntN(2) == 0 {
				i.network.dropStalledStreams()
			}
			i.network.changeBlockCounts(links, change)
			return nil
		}
	}
	return faultKind{name, scopeNetwork, changeBlocks(1), changeBlocks(-1)}
}

func newMarkerFault(name, marker string) faultKind {
	getPath := func(n *node) string { return filepath.Join(n.getMachine().directory, marker) }
	return faultKind{name, scopeOwners,
		applyToEach(func(_ *injector, n *node) error { return os.WriteFile(getPath(n), nil, 0o600) }),
		applyToEach(func(_ *injector, n *node) error { return os.Remove(getPath(n)) }),
	}
}

// cutPower ends a slow disk by killing all targets at once, which loses the
// writes that they had not finished, and restarts them.
func cutPower(i *injector, targets []*node) error {
	for _, n := range targets {
		n.getMachine().process.Signal(syscall.SIGKILL)
	}
	return errors.Join(applyToEach(killAndBackUp)(i, targets), slowDisk.heal(i, targets), applyToEach(restartNode)(i, targets))
}

func newDiskLoss(name string, damageDisk func(i *injector, n *node, dataDirectory string) error) faultKind {
	inject := func(i *injector, n *node) error {
		n.getMachine().killProcess()
		n.isStale = true
		return damageDisk(i, n, n.getMachine().getDataDirectory())
	}
	return faultKind{name, scopeStaleDisks, applyToEach(inject), applyToEach(restartNode)}
}

// startDuplicate starts a second process from a copy of a running node's disk.
// The new copy is expected to supersede the older one.
func startDuplicate(i *injector, n *node) error {
	original := n.getMachine()
	duplicate := n.machines[1-slices.Index(n.machines[:], original)]
	if err := errors.Join(i.connectMachine(duplicate), n.copyDisk(duplicate.getDataDirectory())); err != nil {
		return err
	}
	n.isStale = true
	n.predecessor.Store(original)
	n.current.Store(duplicate)
	return duplicate.startProcess()
}

// retirePredecessor ends the older copy if other faults kept it from learning
// that it is superseded.
func retirePredecessor(_ *injector, n *node) error {
	n.predecessor.Swap(nil).killProcess()
	return nil
}
