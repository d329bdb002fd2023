package release

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// gsonPath is the file of Debian's package libgoogle-gson-java.
const gsonPath = "/usr/share/java/gson.jar"

func TestPythonExampleUsesTheGateway(t *testing.T) {
	t.Parallel()
	requireGatewayActions(t, func(socketPath, release, certificatePath string) []string {
		return []string{"python3", getRepositoryPath(t, "examples/python/verify.py"), socketPath, release, certificatePath}
	})
}

func TestJavaExampleUsesTheGateway(t *testing.T) {
	t.Parallel()
	_, err := os.Stat(gsonPath)
	require.Available(t, err)
	classDirectory := t.TempDir()
	runProgram(t, classDirectory, 0, "javac", "-cp", gsonPath, "-d", ".", getRepositoryPath(t, "examples/java/Verify.java"))
	requireGatewayActions(t, func(socketPath, release, certificatePath string) []string {
		return []string{"java", "-cp", gsonPath + ":" + classDirectory, "Verify", socketPath, meshtest.WriteFile(t, "release.txt", release), certificatePath}
	})
}

// requireGatewayActions checks the actions of an example that reads a certificate file, while two verifiers are down.
func requireGatewayActions(t *testing.T, buildCommandLine func(socketPath, release, certificatePath string) []string) {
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
		return runProgram(t, t.TempDir(), expectedStatus, buildCommandLine(gateway.Address, release, certificatePath)...)
	}
	signRelease("release 1: 100 €", keyPaths[:6])
	requireContains(t, runExample(1, "release 1: 100 €"), "do not pay: Weight 6")
	signRelease("release 1: 100 €", keyPaths[:7])
	requireContains(t, runExample(0, "release 1: 100 €"), "pay: Weight 7 meets")
	meshtest.RequireEqual(t, "action for the certificate of another release", runExample(1, "release 1: 900 €"), "")
	signRelease("release 1: 900 €", keyPaths[4:])
	requireContains(t, runExample(1, "release 1: 900 €"), "reconcile: Weight 4")
}
