package sequences

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"

	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

var resolvedPath = regexp.MustCompile(`create the empty file (\S+\.resolved)`)

// meshImage is a copy of the stopped mesh.
type meshImage struct {
	facts
	// copies has the copy of each directory by its path.
	copies map[string]string
	epochs []uint64
}

func (o *factOperator) getAdminDirectory() string {
	return meshdirectory.GetAdminDirectory(o.mesh.Directory)
}

func (o *factOperator) saveImage() {
	o.mesh.StopNodes(o.mesh.ListOwners(0)...)
	image := meshImage{facts: o.clone(), copies: map[string]string{}}
	for _, path := range []string{o.getAdminDirectory(), meshdirectory.GetClientDirectory(o.mesh.Directory), config.GetNodesDirectory(o.mesh.Directory), o.volumes} {
		image.copies[path] = o.t.TempDir()
		meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(image.copies[path], path))
	}
	for _, c := range o.committees {
		image.epochs = append(image.epochs, c.Epoch)
	}
	o.images = append(o.images, image)
	o.mesh.StartNodes(o.mesh.ListOwners(0)...)
}

// replaceImages follows a loss of the anchor volumes, which earlier images need.
func (o *factOperator) replaceImages() {
	o.images = nil
	o.runDailyJob()
	o.saveImage()
}

func (o *factOperator) restoreDirectories(image meshImage, paths ...string) {
	for _, path := range paths {
		meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(path, image.copies[path]))
	}
}

func (o *factOperator) moveAnchors() {
	volume := filepath.Join(o.volumes, fmt.Sprint("volume-", o.usedCount))
	for _, id := range o.mesh.ListOwners(0) {
		o.mesh.StopNodes(id)
		o.mesh.SetAnchorDirectory(volume, id)
		o.mesh.StartNodes(id)
	}
}

// rollBackMachines keeps the anchor volumes, so the restore must find every fact without the backup.
func (o *factOperator) rollBackMachines() {
	o.mesh.KillNodes(o.mesh.ListOwners(0)...)
	image := drawElement(o.random, o.images)
	o.restoreDirectories(image, config.GetNodesDirectory(o.mesh.Directory), o.getAdminDirectory())
	o.restoreMesh("--confirm-log=node-0,node-1,node-2,node-3,node-4,node-5")
	// The restore has sealed this epoch, and the seal must still end the committee.
	if c := o.committees[o.usedCount-1]; !o.backedUp[c.Name] || o.random.IntN(2) == 0 {
		o.endCommittee(c)
	}
	o.replaceImages()
}

// abandonLog leaves the backup as the only copy of the facts since an image, and sometimes of a second group.
func (o *factOperator) abandonLog() {
	nodes, addsGroup := o.mesh.ListOwners(0), o.random.IntN(2) == 0
	if addsGroup {
		o.t.Log("  the abandoned log has a second group")
		o.mesh.RunCommand(0, "topology", "add", "--nodes", "6")
		o.mesh.StartNodes(o.mesh.ListOwners(1)...)
		o.mesh.RunCommand(0, "topology", "activate")
		o.mesh.RunCommand(0, "topology", "drain", fmt.Sprint(o.random.IntN(2)))
		nodes = o.mesh.ListOwners(0, 1)
	}
	o.mesh.RunCommand(0, "backup", "create", o.backupDirectory)
	o.mesh.KillNodes(nodes...)
	image := drawElement(o.random, o.images)
	o.restoreDirectories(image, slices.Collect(maps.Keys(image.copies))...)
	o.facts = image.clone()
	for index, c := range o.committees {
		c.Epoch = image.epochs[index]
	}
	o.restoreMesh()
	o.replaceImages()
}

func (o *factOperator) importBackup() {
	o.mesh.RunCommand(0, "backup", "create", o.backupDirectory)
	o.runAndResolve("backup", "import", o.backupDirectory)
	o.isRestricted = maps.Clone(o.backedUp)
}

func (o *factOperator) recoverFromDisaster() {
	o.mesh.RunCommand(0, "backup", "create", o.backupDirectory)
	o.mesh.KillNodes(o.mesh.ListOwners(0)...)
	meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(o.volumes, o.t.TempDir()))
	for _, id := range o.mesh.ListOwners(0) {
		meshtest.RequireNoError(o.t, meshdirectory.ReplaceDirectory(config.GetDataDirectory(o.mesh.Directory, id), o.t.TempDir()))
	}
	if o.random.IntN(2) == 0 {
		o.restoreDirectories(drawElement(o.random, o.images), o.getAdminDirectory())
	}
	o.mesh.RunCommand(0, "backup", "import", o.backupDirectory)
	o.restoreMesh()
	o.isRestricted = maps.Clone(o.backedUp)
	o.replaceImages()
}

func (o *factOperator) restoreMesh(flags ...string) {
	meshtest.RequireNoError(o.t, o.mesh.Start(o.mesh.ListOwners(0)...))
	waitForAnswers(o.t, o.mesh.OpenAdmin())
	o.runAndResolve(append([]string{"restore", "--all"}, flags...)...)
}

// runAndResolve accepts one failure: an abandoned update that gives an ID another key. It follows that error's advice.
func (o *factOperator) runAndResolve(arguments ...string) {
	output, err := exec.CommandContext(meshtest.NewContext(o.t), o.mesh.Executable, append(arguments, "--directory", o.mesh.Directory)...).CombinedOutput()
	o.t.Logf("  qcmesh %q: %s", arguments, output)
	matches := resolvedPath.FindAllSubmatch(output, -1)
	if exit, isExit := errors.AsType[*exec.ExitError](err); err != nil && (!isExit || exit.ExitCode() != 2 || len(matches) == 0) {
		o.t.Fatalf("the error is %v, expected none or a lost update", err)
	}
	for _, match := range matches {
		meshtest.RequireNoError(o.t, os.WriteFile(string(match[1]), nil, 0o600))
	}
}
