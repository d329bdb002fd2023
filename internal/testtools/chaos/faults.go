package chaos

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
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
	// scopeCurrentDisks is like scopeOwners, for owners that have recovered.
	scopeCurrentDisks
	// scopeCurrentPair is one such owner, and one such node of any group.
	scopeCurrentPair
	// scopeNetwork is some of a group's owners, and perhaps other nodes.
	scopeNetwork
	// scopeMinority is the largest minority of a group's owners.
	scopeMinority
	// scopeGroup is all of a group's owners that have no other fault.
	scopeGroup
	scopeMesh
	// scopeRegistry is no node: the fault is a command that changes the registry.
	scopeRegistry
)

func (s scope) isPartition() bool { return s == scopeNetwork || s == scopeMinority }
func (s scope) isDiskLoss() bool  { return s == scopeStaleDisks || s == scopeRecoveredOwner }

// isExclusive reports whether the fault keeps others of that sort from its targets.
func (s scope) isExclusive() bool { return !s.isPartition() && s != scopeRegistry }

// faultAction changes the state of the fault's targets.
type faultAction func(i *injector, fault *Fault) error

type faultKind struct {
	name  string
	scope scope
	// Either action may be nil. If inject starts Fault.task, heal follows its end.
	inject, heal faultAction
	// copiesMachine means that two machines have the target's anchor, so an operator must not run `qcmesh resume`.
	copiesMachine bool
	// duration is 0 for a random one.
	duration time.Duration
	// next starts on the same targets when this fault is healed.
	next *faultKind
	// isNextAtOneSite limits next to the targets that selectSite returns.
	isNextAtOneSite bool
}

var (
	// isolation is a two-way partition that always separates the clients from its targets too.
	isolation   = newPartition("partition", 1, selectBothDirections)
	slowDisk    = newMarkerFault("slow disk", slowDiskMarker)
	stalledDisk = newMarkerFault("stalled disk", stalledDiskMarker)
	// powerLoss follows slow disks, which leave the owners at different positions. No write
	// completes while it lasts, so every owner loses whatever the group acknowledges then.
	powerLoss             = faultKind{name: "power loss", scope: scopeGroup, duration: stallDuration, inject: stalledDisk.inject, heal: cutPower}
	powerLossWithDeadSite = faultKind{
		name: "power loss with a dead site", scope: scopeGroup, duration: stallDuration, inject: stalledDisk.inject, heal: cutPower,
		next: &faultKind{name: "dead site", scope: scopeOwners, duration: longFaultDuration, heal: applyToEach(restartNode)}, isNextAtOneSite: true,
	}
	oldDisk = newDiskLoss("old disk", func(_ *injector, n *node, data string) error { return replaceDirectory(data, n.backupDirectory) })
)

var faultKinds = []faultKind{
	{name: "kill", scope: scopeOwners, inject: applyToEach(killAndBackUp), heal: applyToEach(restartNode)},
	{name: "pause", scope: scopeOwners, inject: applyToEach(pauseNode), heal: applyToEach(resumeNode)},
	newPartition("partition", clientPartitionShare, selectBothDirections),
	newPartition("outbound partition", clientPartitionShare, func(inside, outside *machine) []link { return []link{{inside, outside}} }),
	newPartition("inbound partition", clientPartitionShare, func(inside, outside *machine) []link { return []link{{outside, inside}} }),
	{name: "client partition", scope: scopeNetwork, inject: cutClients, heal: isolation.heal},
	slowDisk,
	newMarkerFault("full disk", fullDiskMarker),
	newMarkerFault("failing fsync", failingSyncMarker),
	oldDisk,
	newDiskLoss("old disk without an anchor", func(_ *injector, n *node, _ string) error { return n.installNode(n.getMachine(), n.backupDirectory) }),
	newDiskLoss("empty disk", func(_ *injector, _ *node, data string) error { return os.RemoveAll(data) }),
	newDiskLoss("corrupt disk", func(i *injector, _ *node, data string) error { return CorruptDirectory(data, i.random) }),
	swappedDisks,
	foreignDisk,
	duplicatedNode,
	strayCopy,
	memorySnapshot,
	{name: "majority swap", scope: scopeMinority, inject: isolation.inject, heal: isolation.heal}, // see injector.swapMajority
	{name: "slow disks of a group", scope: scopeGroup, inject: slowDisk.inject, heal: slowDisk.heal, next: &powerLoss},
	{name: "whole-mesh restart", scope: scopeMesh, inject: applyToEach(killAndBackUp), heal: applyToEach(restartNode)},
	replacedNode,
	revokedNode,
	revokedClient,
	newSealCommand("seal"),
	newSealCommand("prune"),
	powerLossWithDeadSite,
	newDiskLoss("lost anchor", func(_ *injector, n *node, _ string) error { return os.RemoveAll(n.getMachine().getAnchorDirectory()) }),
}

func applyToEach(action func(*injector, *node) error) faultAction {
	return func(i *injector, fault *Fault) error {
		for _, n := range fault.targets {
			if err := action(i, n); err != nil {
				return err
			}
		}
		return nil
	}
}

// killAndBackUp renews some backups, so that old disks have different ages.
func killAndBackUp(i *injector, n *node) error {
	n.getMachine().killProcess()
	if i.random.IntN(3) > 0 {
		return nil
	}
	return replaceDirectory(n.backupDirectory, n.getMachine().getDataDirectory())
}

// restartNode kills the node first if it runs.
func restartNode(i *injector, n *node) error {
	n.getMachine().killProcess()
	return i.startMachine(n.getMachine(), processRules{})
}

func pauseNode(_ *injector, n *node) error {
	n.getMachine().pauseProcess()
	return nil
}

func resumeNode(_ *injector, n *node) error {
	n.getMachine().resumeProcess()
	return nil
}

// clientPartitionShare of the partitions put the clients outside. In the others,
// the clients reach both sides, and collect votes from owners that cannot meet.
const clientPartitionShare = 0.5

func selectBothDirections(inside, outside *machine) []link {
	return []link{{inside, outside}, {outside, inside}}
}

// cutClients separates only the clients from the targets, so every verifier keeps its majority.
func cutClients(i *injector, fault *Fault) error {
	for _, inside := range listMachines(fault.targets) {
		fault.blockedLinks = append(fault.blockedLinks, selectBothDirections(inside, i.clientMachine)...)
	}
	i.network.changeBlockCounts(fault.blockedLinks, 1)
	return nil
}

func newPartition(name string, clientShare float64, selectLinks func(inside, outside *machine) []link) faultKind {
	inject := func(i *injector, fault *Fault) error {
		others := listMachines(slices.DeleteFunc(slices.Clone(i.nodes), func(n *node) bool { return slices.Contains(fault.targets, n) }))
		if i.random.Float64() < clientShare {
			others = append(others, i.clientMachine)
		}
		for _, inside := range listMachines(fault.targets) {
			for _, outside := range others {
				fault.blockedLinks = append(fault.blockedLinks, selectLinks(inside, outside)...)
			}
		}
		i.network.changeBlockCounts(fault.blockedLinks, 1)
		return nil
	}
	heal := func(i *injector, fault *Fault) error {
		if i.random.IntN(2) == 0 {
			i.network.dropStalledStreams()
		}
		i.network.changeBlockCounts(fault.blockedLinks, -1)
		return nil
	}
	return faultKind{name: name, scope: scopeNetwork, inject: inject, heal: heal}
}

func newMarkerFault(name, marker string) faultKind {
	getPath := func(n *node) string { return filepath.Join(n.getMachine().directory, marker) }
	return faultKind{
		name: name, scope: scopeOwners,
		inject: applyToEach(func(_ *injector, n *node) error { return os.WriteFile(getPath(n), nil, 0o600) }),
		heal:   applyToEach(func(_ *injector, n *node) error { return os.Remove(getPath(n)) }),
	}
}

// cutPower ends a stalled disk by killing all targets at once, which loses the
// writes that they had not finished, and restarts those that the next fault does not keep down.
func cutPower(i *injector, fault *Fault) error {
	for _, n := range fault.targets {
		n.getMachine().process.Signal(syscall.SIGKILL)
	}
	restarted := &Fault{targets: fault.targets}
	if fault.kind.isNextAtOneSite {
		restarted.targets = fault.targets[len(i.selectSite(fault.targets)):]
	}
	return errors.Join(applyToEach(killAndBackUp)(i, fault), stalledDisk.heal(i, fault), applyToEach(restartNode)(i, restarted))
}

func newDiskLoss(name string, damageDisk func(i *injector, n *node, dataDirectory string) error) faultKind {
	inject := func(i *injector, n *node) error {
		n.getMachine().killProcess()
		return damageDisk(i, n, n.getMachine().getDataDirectory())
	}
	return faultKind{name: name, scope: scopeStaleDisks, inject: applyToEach(inject), heal: applyToEach(restartNode)}
}
