package operations

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/signinghistory"
)

const conflictText = "is already recorded"

func listHistorySignArguments(historyDirectory, message string, arguments ...string) []string {
	return append([]string{"sign", "--committee=eur", "--epoch=1", "--round=1", "--create-history", "--history", historyDirectory, "--message", message}, arguments...)
}

// requireSignFailure requires that the command prints expectedError, and nothing to standard output.
func requireSignFailure(t *testing.T, expectedError string, arguments []string) {
	t.Helper()
	output := meshtest.RunCommand(t, exitError, arguments...)
	output.RequireText(expectedError)
	meshtest.RequireEqual(t, "standard output", output.Stdout, "")
}

// generateKeyPairFiles returns the paths of a new private key and its public key.
func generateKeyPairFiles(t *testing.T) (keyPath, publicKeyPath string) {
	t.Helper()
	keyPath = filepath.Join(t.TempDir(), "signer.pem")
	return keyPath, meshtest.WriteFile(t, "signer.pub", meshtest.RunCommand(t, exitSuccess, "keygen", "--output", keyPath).Stdout)
}

func TestSignRefusesASecondDigest(t *testing.T) {
	t.Parallel()
	history, keyPath, otherKeyPath := t.TempDir(), generateKeyFile(t), generateKeyFile(t)
	firstPath, secondPath := filepath.Join(t.TempDir(), "first.json"), filepath.Join(t.TempDir(), "second.json")
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(history, "first", keyPath, "--output", firstPath)...).RequireText("Created the signing history")
	first := meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(history, "first", keyPath)...).Stdout
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(history, "second", otherKeyPath, "--output", secondPath)...)

	requireSignFailure(t, conflictText, listHistorySignArguments(history, "second", otherKeyPath, keyPath, "--output", firstPath))
	meshtest.RequireEqual(t, "output file", readText(t, firstPath), first)
	cosign := []string{"sign", "--history", history, "--certificate", secondPath, keyPath}
	requireSignFailure(t, "under a new round", cosign)
	meshtest.RunCommand(t, exitSuccess, append(cosign, "--allow-equivocation")...).RequireText(`"signature"`)
}

func TestSignCreatesANamedHistoryOnlyOnRequest(t *testing.T) {
	t.Parallel()
	mountPoint, keyPath := t.TempDir(), generateKeyFile(t)
	for _, history := range []string{mountPoint, filepath.Join(mountPoint, "history"), "~/history"} {
		requireSignFailure(t, "--create-history once", []string{"sign", "--committee=eur", "--epoch=1", "--round=1", "--message=second", "--history=" + history, keyPath})
	}
	requireSignFailure(t, "absolute", listHistorySignArguments("~/history", "second", keyPath))
	command := exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), "sign", "--committee=eur", "--epoch=1", "--round=1", "--message=second", keyPath)
	command.Env = append(os.Environ(), signinghistory.DirectoryVariable+"="+mountPoint)
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "--create-history once") {
		t.Errorf("error is %v and output is %q, expected a failure for the variable's empty directory", err, output)
	}
	entries, err := os.ReadDir(mountPoint)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "file count in the mount point", len(entries), 0)
}

func TestDefaultHistoryCoversEveryCopyOfAKey(t *testing.T) {
	t.Parallel()
	home, keyPath, linkPath := t.TempDir(), generateKeyFile(t), filepath.Join(t.TempDir(), "link.pem")
	meshtest.RequireNoError(t, os.Symlink(keyPath, linkPath))
	runSign := func(home, message, keyPath string) (string, error) {
		command := exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), "sign", "--committee=eur", "--epoch=1", "--round=1", "--message", message, keyPath)
		command.Dir, command.Env = t.TempDir(), []string{"HOME=" + home}
		output, err := command.CombinedOutput()
		return string(output), err
	}
	_, err := runSign(home, "first", keyPath)
	meshtest.RequireNoError(t, err)
	for _, path := range []string{keyPath, linkPath, meshtest.WriteFile(t, "copy.pem", readText(t, keyPath))} {
		if output, err := runSign(home, "second", path); err == nil || !strings.Contains(output, conflictText) {
			t.Errorf("%s: error is %v and output is %q, expected a conflict", path, err, output)
		}
	}
	if output, err := runSign("", "second", keyPath); err == nil || !strings.Contains(output, "$HOME is not defined") {
		t.Errorf("error is %v and output is %q, expected a failure without a home directory", err, output)
	}
	entries, err := os.ReadDir(filepath.Dir(keyPath))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "file count in the key's directory", len(entries), 1)
}

func TestPrintBytesRecordsTheDigest(t *testing.T) {
	t.Parallel()
	keyPath, publicKeyPath := generateKeyPairFiles(t)
	otherKeyPath, otherPublicKeyPath := generateKeyPairFiles(t)

	anyKeyHistory := t.TempDir()
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(anyKeyHistory, "first", "--print-bytes")...)
	for _, arguments := range [][]string{{"--print-bytes"}, {"--print-bytes", "--json"}, {"--print-bytes", "--public-key", publicKeyPath}, {keyPath}} {
		requireSignFailure(t, "an unnamed key", listHistorySignArguments(anyKeyHistory, "second", arguments...))
		meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(anyKeyHistory, "first", arguments...)...)
	}

	oneKeyHistory := t.TempDir()
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(oneKeyHistory, "first", "--print-bytes", "--public-key", publicKeyPath)...)
	for _, arguments := range [][]string{{"--print-bytes"}, {"--print-bytes", "--public-key", publicKeyPath}, {keyPath}} {
		requireSignFailure(t, conflictText, listHistorySignArguments(oneKeyHistory, "second", arguments...))
	}
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(oneKeyHistory, "second", "--print-bytes", "--public-key", otherPublicKeyPath)...)
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(oneKeyHistory, "second", otherKeyPath)...)
}

func TestAttachedSignatureIsRecorded(t *testing.T) {
	t.Parallel()
	keyPath, publicKeyPath := generateKeyPairFiles(t)
	history := t.TempDir()
	listAttachArguments := func(message string) []string {
		var signed struct{ Signatures []struct{ Signature string } }
		meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(t.TempDir(), message, keyPath)...).DecodeJSON(&signed)
		signaturePath := meshtest.WriteFile(t, "signature", signed.Signatures[0].Signature)
		return listHistorySignArguments(history, message, "--public-key", publicKeyPath, "--signature", signaturePath)
	}
	meshtest.RunCommand(t, exitSuccess, listAttachArguments("first")...)
	requireSignFailure(t, conflictText, listAttachArguments("second"))
}

func TestInvalidInputUsesUpNoRound(t *testing.T) {
	t.Parallel()
	history, keyPath := t.TempDir(), generateKeyFile(t)
	for _, arguments := range [][]string{{keyPath, "missing.pem"}, {keyPath, "--output", keyPath}, {"--print-bytes", "--public-key", "missing.pub"}} {
		meshtest.RunCommand(t, exitError, listHistorySignArguments(history, "first", arguments...)...)
	}
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(history, "second", keyPath)...)
}

// findOnlyRecord returns the path of the one record in historyDirectory.
func findOnlyRecord(t *testing.T, historyDirectory string) string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(historyDirectory, "?", "[0-9a-f]*"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "record count", len(paths), 1)
	return paths[0]
}

func TestSignFailsWithoutAUsableHistory(t *testing.T) {
	t.Parallel()
	damagedHistory, keyPath := t.TempDir(), generateKeyFile(t)
	meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(damagedHistory, "first", keyPath)...)
	meshtest.RequireNoError(t, os.Truncate(findOnlyRecord(t, damagedHistory), 0))
	for history, expectedError := range map[string]string{damagedHistory: "is damaged", filepath.Join(keyPath, "history"): "not a directory", "": "expected a path"} {
		for _, argument := range []string{keyPath, "--print-bytes"} {
			requireSignFailure(t, expectedError, listHistorySignArguments(history, "first", argument))
		}
	}
}

func TestConcurrentProcessesSignOneDigest(t *testing.T) {
	t.Parallel()
	history, keyPath := filepath.Join(t.TempDir(), "history"), generateKeyFile(t)
	commands := make([]*exec.Cmd, 12)
	outputs := make([]strings.Builder, len(commands))
	for index := range commands {
		arguments := listHistorySignArguments(history, fmt.Sprint(index), []string{keyPath, "--print-bytes"}[index%2])
		commands[index] = exec.CommandContext(meshtest.NewContext(t), meshtest.GetExecutable(t), arguments...)
		commands[index].Stderr = &outputs[index]
		meshtest.RequireNoError(t, commands[index].Start())
	}
	successCount := 0
	for index, command := range commands {
		if err := command.Wait(); err == nil {
			successCount++
		} else if !strings.Contains(outputs[index].String(), conflictText) {
			t.Errorf("error is %v (%s), expected a conflict", err, &outputs[index])
		}
	}
	meshtest.RequireEqual(t, "success count", successCount, 1)
}

func TestSignKeepsItsHistoryThroughAKill(t *testing.T) {
	t.Parallel()
	keyPath, otherKeyPath := generateKeyFile(t), generateKeyFile(t)
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		history, outputPath := filepath.Join(t.TempDir(), "new", "history"), filepath.Join(t.TempDir(), "release.json")
		first := listHistorySignArguments(history, "first", keyPath, "--output", outputPath)
		runAndKill(first...)
		// A temporary file beside the output counts as a released signature too.
		paths, err := filepath.Glob(filepath.Join(filepath.Dir(outputPath), "*"))
		meshtest.RequireNoError(t, err)
		if !slices.ContainsFunc(paths, func(path string) bool { return readText(t, path) != "" }) {
			meshtest.RunCommand(t, exitSuccess, first...)
		}
		requireSignFailure(t, conflictText, listHistorySignArguments(history, "second", keyPath))
	})
	killAtEachFileOperation(t, func(runAndKill func(...string) bool) {
		history := t.TempDir()
		meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(history, "first", keyPath)...)
		runAndKill(listHistorySignArguments(history, "first", otherKeyPath)...)
		requireSignFailure(t, conflictText, listHistorySignArguments(history, "second", keyPath))
		meshtest.RunCommand(t, exitSuccess, listHistorySignArguments(history, "first", otherKeyPath)...)
	})
}

func TestSignSyncsItsHistoryBeforeAnyOutput(t *testing.T) {
	t.Parallel()
	require.Program(t, "strace")
	keyPath := generateKeyFile(t)
	for _, argument := range []string{keyPath, "--print-bytes"} {
		parent, err := filepath.EvalSymlinks(t.TempDir())
		meshtest.RequireNoError(t, err)
		history, tracePath := filepath.Join(parent, "history"), filepath.Join(t.TempDir(), "trace")
		runTraced := func(flags ...string) ([]byte, error) {
			arguments := slices.Concat([]string{"-f", "-y", "-o", tracePath}, flags, []string{meshtest.GetExecutable(t)}, listHistorySignArguments(history, "first", argument))
			return exec.CommandContext(meshtest.NewContext(t), "strace", arguments...).Output()
		}
		formatSync := func(path string) string { return `fsync\(\d+<` + regexp.QuoteMeta(path) + ">" }
		// The second run repeats the digest. It must sync too, because the first may have been killed.
		for _, expectedCalls := range [][]string{{formatSync(parent), formatSync(history + "/pending"), "rename", formatSync(history)}, {formatSync(history)}} {
			_, err := runTraced("-e", "trace=fsync,write,/rename")
			meshtest.RequireNoError(t, err)
			shard := filepath.Dir(findOnlyRecord(t, history))
			pattern := strings.Join(append(expectedCalls, formatSync(shard+"/pending"), "rename", formatSync(shard)), "(?s:.*)")
			beforeOutput, _, hasOutput := strings.Cut(readText(t, tracePath), "write(1<")
			if !hasOutput || !regexp.MustCompile(pattern).MatchString(beforeOutput) {
				t.Fatalf("system calls before the output are\n%s\nexpected %s", beforeOutput, pattern)
			}
		}
		shard := filepath.Dir(findOnlyRecord(t, history))
		for _, fault := range [][2]string{{shard + "/pending", "write:error=ENOSPC"}, {shard + "/pending", "fsync:error=EIO"}, {shard, "fsync:error=EIO"}} {
			if output, err := runTraced("-P", fault[0], "-e", "inject="+fault[1]); err == nil || len(output) > 0 {
				t.Errorf("fault %q: error is %v and output is %q, expected a failure without output", fault, err, output)
			}
		}
	}
}
