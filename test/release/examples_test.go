package release

import (
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
)

const modulePath = "github.com/wilhaven/qcmesh"

func startExampleMesh(t *testing.T) (*meshtest.Mesh, *demo.Example) {
	mesh := meshtest.StartMesh(t, 5)
	example, err := demo.InstallExample(meshtest.NewContext(t), mesh.Directory)
	meshtest.RequireNoError(t, err)
	return mesh, example
}

// requireActions checks a signing example's actions while two verifiers are down.
func requireActions(t *testing.T, program ...string) {
	mesh, example := startExampleMesh(t)
	mesh.KillNodes(0, 1)
	keyPaths, err := filepath.Glob(filepath.Join(example.Directory, "signer-*.pem"))
	meshtest.RequireNoError(t, err)
	runExample := func(expectedStatus int, release string, signerPaths []string) string {
		arguments := []string{meshdirectory.GetClientDirectory(mesh.Directory), fmt.Sprint(uint64(math.MaxUint64 - 1)), release}
		return runProgram(t, t.TempDir(), expectedStatus, slices.Concat(program, arguments, signerPaths)...)
	}
	requireContains(t, runExample(1, "release 1: 100 €", keyPaths[:6]), "do not pay: Weight 6")
	requireContains(t, runExample(0, "release 1: 100 €", keyPaths[:7]), "pay: Weight 7 meets")
	requireContains(t, runExample(1, "release 1: 900 €", keyPaths[4:]), "reconcile: Weight 4")
}

func TestGoExampleRunsFromAnotherModule(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// Starting from this module's requirements keeps the build offline.
	runProgram(t, getRepositoryPath(t, "."), 0, "cp", "go.mod", "go.sum", "examples/go/main.go", directory)
	runProgram(t, directory, 0, "go", "mod", "edit", "-module", "example.com/payments",
		"-require", modulePath+"@v0.0.0", "-replace", modulePath+"="+getRepositoryPath(t, "."))
	runProgram(t, directory, 0, "go", "build", "-buildvcs=false", ".")
	requireActions(t, filepath.Join(directory, "payments"))
}

func TestNodeExample(t *testing.T) {
	t.Parallel()
	requireActions(t, "node", getRepositoryPath(t, "examples/node/verify.mjs"))
}

func TestCurlExample(t *testing.T) {
	t.Parallel()
	runProgram(t, "", 0, "curl", "--version")
	mesh, example := startExampleMesh(t)
	_, endpoints := mesh.OpenClient()
	runExample := func(expectedStatus int, path string) string {
		return runProgram(t, mesh.Directory, expectedStatus, "sh", getRepositoryPath(t, "examples/curl/verify.sh"), "client", endpoints[0], path)
	}
	var response string
	meshtest.WaitUntil(t, func() error {
		if response = runExample(0, example.CertificatePath); strings.Contains(response, `"VERDICT_HOLD"`) {
			return fmt.Errorf("response is %s", response)
		}
		return nil
	})
	requireContains(t, response, `"VERDICT_ACCEPT"`)
	const exitHTTPError = 22
	requireContains(t, runExample(exitHTTPError, meshtest.WriteFile(t, "empty.json", "{}")), `"invalid_argument"`)
}
