package chaos

import (
	"context"
	"errors"
	"os"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
)

// The faults of this file start a node on a disk that is not its own. The node must
// refuse that disk, and both disks count as current when they are back in place.
var (
	swappedDisks = faultKind{
		name: "swapped disks", scope: scopeCurrentPair,
		inject: func(i *injector, fault *Fault) error { return swapDisks(i, fault, wrongDiskRules) },
		heal:   func(i *injector, fault *Fault) error { return swapDisks(i, fault, processRules{}) },
	}
	foreignDisk = faultKind{
		name: "disk of another mesh", scope: scopeCurrentDisks,
		inject: applyToEach(func(i *injector, n *node) error { return swapForeignDisk(i, n, wrongDiskRules) }),
		heal:   applyToEach(func(i *injector, n *node) error { return swapForeignDisk(i, n, processRules{}) }),
	}
)

var wrongDiskRules = processRules{allowedExitStatus: exitWrongDisk, mustNotRecover: true}

func swapDisks(i *injector, fault *Fault, rules processRules) error {
	first, second := fault.targets[0].getMachine(), fault.targets[1].getMachine()
	first.killProcess()
	second.killProcess()
	if err := swapDirectories(first.getDataDirectory(), second.getDataDirectory()); err != nil {
		return err
	}
	return errors.Join(i.startMachine(first, rules), i.startMachine(second, rules))
}

func swapForeignDisk(i *injector, n *node, rules processRules) error {
	m := n.getMachine()
	m.killProcess()
	if err := swapDirectories(m.getDataDirectory(), config.GetDataDirectory(i.foreignMeshDirectory, n.id)); err != nil {
		return err
	}
	return i.startMachine(m, rules)
}

func swapDirectories(first, second string) error {
	temporary := first + ".swap"
	return errors.Join(os.Rename(first, temporary), os.Rename(second, first), os.Rename(temporary, second))
}

// createForeignMesh returns a stopped mesh that has the name and the layout of the
// mesh under test, and whose nodes have all run.
func createForeignMesh(ctx context.Context, config *Config, parentDirectory string) (*supervisor.TemporaryMesh, error) {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	mesh, err := supervisor.StartTemporaryMesh(ctx, config.Executable,
		meshdirectory.Options{Directory: parentDirectory, NodeCount: config.NodeCount, Replicas: config.Replicas})
	if err != nil {
		return nil, err
	}
	mesh.StopAll()
	return mesh, nil
}
