package release

import (
	"regexp"
	"slices"
	"strings"
	"testing"
)

var publicPackages = []string{"./certificate", "./client", "./receipt", "./signinghistory"}

// precheckAssembly is all of this module's assembly that a payment service may link.
const precheckAssembly = modulePath + "/internal/signature/simd [avx2_amd64.s ifma_amd64.s]"

func TestPublicPackagesLinkNoServerCodeAndOnlyTheSignatureAssembly(t *testing.T) {
	t.Parallel()
	forbidden := regexp.MustCompile(`^` + regexp.QuoteMeta(modulePath) +
		`/(internal/(storage|node|gateway|operations|testtools|base/atomicfile|rpc/tlsbuffer)\b|.*\.s\b)|prometheus|cobra|google.golang.org/grpc`)
	for _, system := range []string{"linux", "darwin", "windows"} {
		// go list also fails if a package has no files for the system.
		arguments := []string{"env", "GOOS=" + system, "GOARCH=amd64", "go", "list", "-deps", "-f", "{{.ImportPath}} {{.SFiles}}"}
		packages := runProgram(t, getRepositoryPath(t, "."), 0, append(arguments, publicPackages...)...)
		requireContains(t, packages, modulePath+"/internal/protocol/collector []")
		for line := range strings.Lines(packages) {
			if forbidden.MatchString(line) && strings.TrimSpace(line) != precheckAssembly {
				t.Errorf("on %s, the public packages link %s", system, line)
			}
		}
	}
}

func TestOnlyTheClientLinksAssembly(t *testing.T) {
	t.Parallel()
	others := slices.DeleteFunc(slices.Clone(publicPackages), func(name string) bool { return name == "./client" })
	arguments := []string{"env", "GOARCH=amd64", "go", "list", "-deps", "-f", "{{if and .SFiles (not .Standard)}}{{.ImportPath}}{{end}}"}
	if packages := runProgram(t, getRepositoryPath(t, "."), 0, append(arguments, others...)...); strings.Contains(packages, modulePath) {
		t.Errorf("%v link the assembly of %s", others, packages)
	}
}
