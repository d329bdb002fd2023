package harness

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

const productModule = "github.com/wilhaven/qcmesh"

// BuildCommands builds packages in the module at moduleDirectory, relative to the
// checkout. Built in its own module, qcmesh has the dependency versions of a release.
func BuildCommands(ctx context.Context, outputDirectory, moduleDirectory string, packages ...string) error {
	root, err := CaptureOutput(exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Dir}}", productModule))
	if err != nil {
		return err
	}
	build := exec.CommandContext(ctx, "go", append([]string{"build", "-o", outputDirectory}, packages...)...)
	build.Dir, build.Env = filepath.Join(strings.TrimSpace(string(root)), moduleDirectory), append(os.Environ(), "CGO_ENABLED=0")
	_, err = CaptureOutput(build)
	return err
}

// CaptureOutput returns the standard output, also together with an error.
func CaptureOutput(command *exec.Cmd) ([]byte, error) {
	var log bytes.Buffer
	command.Stderr = &log
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s", command, err, &log)
	}
	return output, err
}
