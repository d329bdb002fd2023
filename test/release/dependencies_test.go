package release

import (
	"regexp"
	"strings"
	"testing"
)

var publicPackages = []string{"./certificate", "./client", "./receipt", "./signinghistory"}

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
			if forbidden.MatchString(line) && !strings.HasPrefix(line, modulePath+"/internal/signature/simd ") {
				t.Errorf("on %s, the public packages link %s", system, line)
			}
		}
	}
}
