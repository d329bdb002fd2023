package release

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
)

// runScript runs a shell script in directory, with qcmesh on its PATH, and returns its output.
// It skips the test unless all of programs are installed.
func runScript(t *testing.T, directory, script string, programs ...string) string {
	t.Helper()
	for _, program := range programs {
		require.Program(t, program)
	}
	path := "PATH=" + filepath.Dir(meshtest.GetExecutable(t)) + ":" + os.Getenv("PATH")
	return runProgram(t, directory, 0, "env", path, "bash", "-euo", "pipefail", "-c", script)
}

// readShellBlocks concatenates the shell examples of a page in docs/.
func readShellBlocks(t *testing.T, name string) string {
	var script string
	for _, block := range strings.Split(readRepositoryFile(t, "docs/"+name), "```sh\n")[1:] {
		commands, _, _ := strings.Cut(block, "```")
		script += commands
	}
	return script
}

func TestHardwareKeyProcedureWithOpenSSLAndSoftHSM(t *testing.T) {
	t.Parallel()
	mesh, directory := meshtest.StartMesh(t, 5), t.TempDir()
	meshtest.RequireNoError(t, os.Symlink(mesh.Directory, filepath.Join(directory, "qcmesh-data")))
	const setup = `mkdir tokens; echo "directories.tokendir = $PWD/tokens" > softhsm2.conf; export SOFTHSM2_CONF=$PWD/softhsm2.conf
		softhsm2-util --init-token --free --label approver --so-pin 0000 --pin 1234; export PIN=1234; echo '<release/>' > release.xml
		`
	output := runScript(t, directory, setup+readShellBlocks(t, "hardware-keys.md"), "openssl", "softhsm2-util", "pkcs11-tool")
	requireContains(t, output, "accept")

	runSign := func(expectedStatus int, arguments ...string) meshtest.Output {
		return mesh.RunCommand(expectedStatus, append([]string{"sign", "--certificate", filepath.Join(directory, "release.json")}, arguments...)...)
	}
	north, south := filepath.Join(directory, "north.pub"), filepath.Join(directory, "south.sig")
	runSign(exitError, "--public-key", north, "--signature", south).RequireText("is not a signature by key")
	runSign(exitError, "--public-key", north, "--signature", filepath.Join(directory, "north.sig"), "--mesh", "other").RequireText(`mesh "other"`)
	runSign(exitError, "--public-key", north, "--signature", north).RequireText("expected 64")
	runSign(exitError, "--signature", south).RequireText("expected equally many")
	runSign(exitError, "--print-bytes", north).RequireText("signs nothing")
	runSign(exitError).RequireText("expected a KEY_FILE")
	signature, err := os.ReadFile(south)
	meshtest.RequireNoError(t, err)
	for _, text := range []string{hex.EncodeToString(signature), base64.StdEncoding.EncodeToString(signature)} {
		attached := runSign(0, "--public-key", filepath.Join(directory, "south.pub"), "--signature", meshtest.WriteFile(t, "signature", text+"\r\n"))
		meshtest.RequireEqual(t, "signature count", strings.Count(attached.Stdout, `"signature"`), 2)
	}
}

func TestRegistryLineReadsEveryExportOfOneKey(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	expected := runScript(t, directory, `qcmesh keygen --output private.pem --id north/approver --parent north/hsm
		openssl pkey -in private.pem -outform DER -out private.der
		openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 | openssl pkey -pubout -out ecdsa.pem
		mkdir exports; cd exports
		openssl pkey -in ../private.pem -pubout -out pem
		openssl pkey -in ../private.pem -pubout -text -out pem-with-text
		openssl pkey -in ../private.pem -pubout -outform DER -out der
		openssl req -new -x509 -key ../private.pem -subj /CN=north -out certificate
		sed 's/$/\r/' pem | iconv -t UTF-16 > utf-16
		tail -c 32 der > raw
		{ printf '\x04\x20'; cat raw; } > ec-point
		od -An -v -tx1 raw > hex
		od -An -v -tx1 -w99 der | tr ' a-f' ':A-F' | cut -c2- > hex-der-with-colons
		{ printf '\xef\xbb\xbf0x'; tr -d ' \n' < hex; } > hex-with-byte-order-mark
		base64 raw > base64
		echo "ssh-ed25519 $({ printf '\0\0\0\x0bssh-ed25519\0\0\0\x20'; cat raw; } | base64 -w0) north@hsm" > openssh
		ssh-keygen -l -f openssh >&2
		cat pem certificate > ../two.pem; cat openssh openssh > ../two.pub; head -2 pem > ../truncated.pem
		head -c 31 raw > ../short; head -c 32 /dev/zero > ../zero; : > ../empty`, "openssl", "ssh-keygen")
	paths, err := filepath.Glob(filepath.Join(directory, "exports", "*"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "export count", len(paths), 12)
	for _, path := range paths {
		meshtest.RequireEqual(t, "line of "+path, meshtest.RunCommand(t, 0, "registry", "line", path, "--id", "north/approver", "--parent", "north/hsm").Stdout, expected)
	}
	for name, message := range map[string]string{
		"private.pem": "found a private key", "private.der": "found a private key", "ecdsa.pem": "expected an Ed25519 key", "two.pem": "2 PEM blocks",
		"two.pub": "several OpenSSH keys", "truncated.pem": "truncated", "short": "31 bytes", "zero": "small order", "empty": "0 bytes",
	} {
		meshtest.RunCommand(t, exitError, "registry", "line", "--id", "north", filepath.Join(directory, name)).RequireText(fmt.Sprintf("%s: ", name), message)
	}
}
