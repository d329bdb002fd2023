package release

import (
	"fmt"
	"math"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

func TestPythonExampleUsesTheGateway(t *testing.T) {
	t.Parallel()
	mesh, example := startExampleMesh(t)
	mesh.KillNodes(0, 1)
	gateway := meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t))
	keyPaths, err := filepath.Glob(filepath.Join(example.Directory, "signer-*.pem"))
	meshtest.RequireNoError(t, err)
	var certificatePath string
	signRelease := func(release string, signerPaths []string) {
		certificatePath = filepath.Join(t.TempDir(), "certificate.json")
		mesh.RunCommand(0, append([]string{"sign", "--allow-equivocation", "--committee", "example", "--epoch", "1", "--round", fmt.Sprint(uint64(math.MaxUint64 - 1)),
			"--message", release, "--output", certificatePath}, signerPaths...)...)
	}
	runExample := func(expectedStatus int, release string) string {
		return runProgram(t, t.TempDir(), expectedStatus, "python3", getRepositoryPath(t, "examples/python/verify.py"), gateway.Address, release, certificatePath)
	}
	signRelease("release 1: 100 €", keyPaths[:6])
	requireContains(t, runExample(1, "release 1: 100 €"), "do not pay: Weight 6")
	signRelease("release 1: 100 €", keyPaths[:7])
	requireContains(t, runExample(0, "release 1: 100 €"), "pay: Weight 7 meets")
	meshtest.RequireEqual(t, "action for the certificate of another release", runExample(1, "release 1: 900 €"), "")
	signRelease("release 1: 900 €", keyPaths[4:])
	requireContains(t, runExample(1, "release 1: 900 €"), "reconcile: Weight 4")
}
