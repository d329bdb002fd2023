package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// edit replaces the only occurrence of original in the file at path, which is
// relative to the directory internal.
type edit struct{ path, original, replacement string }

// signatureCache memoizes signature.Verify, which every start of a node calls
// for each update and proof in its log. It changes no result.
var signatureCache = []edit{
	{"signature/signature.go", "\npackage signature\n", "\npackage signature\nimport overlaysync \"sync\"\n"},
	{"signature/signature.go", "\nfunc Verify(", `
var verifyResults overlaysync.Map

func Verify(publicKey *[32]byte, message []byte, signature *[64]byte) bool {
	key := string(publicKey[:]) + string(signature[:]) + string(message)
	result, found := verifyResults.Load(key)
	if !found {
		result, _ = verifyResults.LoadOrStore(key, verifyWithoutCache(publicKey, message, signature))
	}
	return result.(bool)
}

func verifyWithoutCache(`},
	// A batch that fails is checked again by Verify, which has the cache.
	{"signature/combined.go", "b.verifier.ForceNoPublicKeyExpansion().AddWithOptions(publicKey[:], message, signature[:], zip215Options)", ""},
}

// findSourceDirectory returns the path of the module's directory internal.
func findSourceDirectory() (string, error) {
	goModPath, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return "", fmt.Errorf("go env GOMOD: %w", err)
	}
	return filepath.Join(filepath.Dir(strings.TrimSpace(string(goModPath))), "internal"), nil
}

// buildSimulator compiles the simulator's tests with edits applied, and returns
// the path of the binary. It writes only to outputDirectory.
func buildSimulator(outputDirectory string, edits []edit) (string, error) {
	sourceDirectory, err := findSourceDirectory()
	if err != nil {
		return "", err
	}
	overlayPath, err := writeOverlay(sourceDirectory, outputDirectory, edits)
	if err != nil {
		return "", err
	}
	binary := filepath.Join(outputDirectory, "simulation.test")
	build := exec.Command("go", "test", "-c", "-vet=off", "-gcflags=./...=-dwarf=false", "-ldflags=-s -w", "-overlay", overlayPath, "-o", binary, filepath.Join(sourceDirectory, "testtools", "simulation"))
	build.Dir = sourceDirectory
	if output, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go test -c: %w\n%s", err, output)
	}
	return binary, nil
}

func writeOverlay(sourceDirectory, outputDirectory string, edits []edit) (overlayPath string, err error) {
	editedPaths := make(map[string]string)
	for index, e := range edits {
		sourcePath := filepath.Join(sourceDirectory, e.path)
		inputPath, isEdited := editedPaths[sourcePath]
		if !isEdited {
			inputPath = sourcePath
		}
		source, err := os.ReadFile(inputPath)
		if err != nil {
			return "", err
		}
		if count := strings.Count(string(source), e.original); count != 1 {
			return "", fmt.Errorf("%s contains %q %d times, expected once: update the edit in internal/testtools/simulation/runner", e.path, e.original, count)
		}
		editedPaths[sourcePath] = filepath.Join(outputDirectory, fmt.Sprintf("edit-%d.go", index))
		if err := os.WriteFile(editedPaths[sourcePath], []byte(strings.Replace(string(source), e.original, e.replacement, 1)), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": editedPaths})
	if err != nil {
		return "", err
	}
	overlayPath = filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
