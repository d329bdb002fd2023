package release

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/require"
	"github.com/wilhaven/qcmesh/signinghistory"
)

// runScript runs a shell script in directory, with qcmesh on its PATH and its own signing history, and returns its output.
// It skips the test unless all of programs are installed.
func runScript(t *testing.T, directory, script string, programs ...string) string {
	t.Helper()
	for _, program := range programs {
		require.Program(t, program)
	}
	path := "PATH=" + filepath.Dir(meshtest.GetExecutable(t)) + ":" + os.Getenv("PATH")
	historyDirectory := filepath.Join(directory, "signing-history")
	_, err := signinghistory.Open(t.Context(), historyDirectory)
	meshtest.RequireNoError(t, err)
	history := signinghistory.DirectoryVariable + "=" + historyDirectory
	return runProgram(t, directory, 0, "env", path, history, "bash", "-euo", "pipefail", "-c", script)
}

// readShellBlocks concatenates the shell examples under a second-level heading of a page in docs/.
func readShellBlocks(t *testing.T, name, heading string) string {
	t.Helper()
	_, section, found := strings.Cut(readRepositoryFile(t, "docs/"+name), "\n## "+heading+"\n")
	if !found {
		t.Fatalf("docs/%s has no heading %q", name, heading)
	}
	section, _, _ = strings.Cut(section, "\n## ")
	var script string
	for _, block := range strings.Split(section, "```sh\n")[1:] {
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
	output := runScript(t, directory, setup+readShellBlocks(t, "integration.md", "Hardware keys"), "openssl", "softhsm2-util", "pkcs11-tool")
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
	for _, text := range []string{hex.EncodeToString(signature), base64.StdEncoding.EncodeToString(signature), "vault:v12:" + base64.StdEncoding.EncodeToString(signature)} {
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
		openssl genpkey -algorithm x25519 | openssl pkey -pubout -out x25519.pem
		openssl x509 -new -subj /CN=north -key private.pem -force_pubkey x25519.pem -out x25519.crt
		mkdir exports; cd exports
		openssl pkey -in ../private.pem -pubout -out pem
		openssl pkey -in ../private.pem -pubout -text -out pem-with-text
		openssl pkey -in ../private.pem -pubout -outform DER -out der
		openssl req -new -x509 -key ../private.pem -subj /CN=north -out certificate
		sed 's/$/\r/' pem | iconv -t UTF-16 > utf-16
		tail -c 32 der > raw
		{ printf '\x04\x20'; cat raw; } > ec-point
		{ printf '\x03\x21\x00'; cat raw; } > ec-point-bit-string
		od -An -v -tx1 raw > hex
		od -An -v -tx1 -w99 der | tr ' a-f' ':A-F' | cut -c2- > hex-der-with-colons
		{ printf '\xef\xbb\xbf0x'; tr -d ' \n' < hex; } > hex-with-byte-order-mark
		base64 raw > base64
		echo "ssh-ed25519 $({ printf '\0\0\0\x0bssh-ed25519\0\0\0\x20'; cat raw; } | base64 -w0) north@hsm" > openssh
		ssh-keygen -e -f openssh > ../rfc4716; ssh-keygen -i -f ../rfc4716 > converted-rfc4716
		basenc --base64url raw | tr -d = > jwk-member; echo "{\"kty\": \"OKP\", \"x\": \"$(cat jwk-member)\"}" > ../jwk
		echo "{\"PublicKey\": \"$(base64 -w0 der)\"}" | iconv -t UTF-16 > ../response
		openssl req -new -key ../private.pem -subj /CN=north -out ../request; openssl req -in ../request -noout -pubkey > converted-request
		openssl crl2pkcs7 -nocrl -certfile certificate -outform DER -out ../p7b
		openssl pkcs12 -export -in certificate -inkey ../private.pem -passout pass:secret -out ../p12
		cat pem certificate > ../two.pem; cat openssh openssh > ../two.pub; head -2 pem > ../truncated.pem
		head -c 31 raw > ../short; head -c 32 /dev/zero > ../zero; : > ../empty`, "openssl", "ssh-keygen")
	paths, err := filepath.Glob(filepath.Join(directory, "exports", "*"))
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "export count", len(paths), 16)
	for _, path := range paths {
		meshtest.RequireEqual(t, "line of "+path, meshtest.RunCommand(t, 0, "registry", "line", path, "--id", "north/approver", "--parent", "north/hsm").Stdout, expected)
	}
	for name, message := range map[string]string{
		"private.pem": "found a private key", "private.der": "found a private key", "ecdsa.pem": "expected an Ed25519 key", "two.pem": "2 PEM blocks",
		"two.pub": "several OpenSSH keys", "truncated.pem": "truncated", "short": "31 bytes", "zero": "small order", "empty": "0 bytes",
		"x25519.crt": "ecdh", "rfc4716": "RFC 4716", "jwk": "JWK", "response": "found JSON", "request": "signing request", "p7b": "PKCS #7", "p12": "PKCS #12",
	} {
		meshtest.RunCommand(t, exitError, "registry", "line", "--id", "north", filepath.Join(directory, name)).RequireText(fmt.Sprintf("%s: ", name), message)
	}
}

func TestSignNamesTheFormatOfAnUnusableKeyOrSignature(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runScript(t, directory, `openssl genpkey -algorithm ed25519 -out private.pem; openssl pkey -in private.pem -pubout -out public.pem
		openssl pkey -in private.pem -outform DER -out private.der
		openssl pkey -in private.pem -aes256 -passout pass:secret -out encrypted.pem
		openssl pkcs8 -topk8 -in private.pem -passout pass:secret -outform DER -out encrypted.der
		openssl ecparam -genkey -name prime256v1 -out ecdsa.pem; openssl dgst -sha256 -sign ecdsa.pem -out ecdsa.sig public.pem
		openssl ec -in ecdsa.pem -aes256 -passout pass:secret -out encrypted-sec1.pem
		ssh-keygen -q -t ed25519 -N '' -f openssh; ssh-keygen -Y sign -f openssh -n file < public.pem > openssh.sig
		echo '{"Signature": "AAAA"}' > response.sig`, "openssl", "ssh-keygen")
	sign := []string{"sign", "--committee", "eur", "--epoch", "1", "--round", "1", "--message", "release"}
	for name, format := range map[string]string{
		"private.der": "private key in DER", "encrypted.pem": "an encrypted private key", "encrypted.der": "an encrypted private key",
		"encrypted-sec1.pem": "an encrypted private key", "openssh": "an OpenSSH private key",
		"ecdsa.sig": "an ECDSA signature", "openssh.sig": "an SSH signature", "response.sig": "found JSON",
	} {
		arguments := []string{filepath.Join(directory, name)}
		if strings.HasSuffix(name, ".sig") {
			arguments = []string{"--public-key", filepath.Join(directory, "public.pem"), "--signature", arguments[0]}
		}
		meshtest.RunCommand(t, exitError, slices.Concat(sign, arguments)...).RequireText(name+": ", format)
	}
}

func TestSignRefusesToAddASignatureForAnotherMesh(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runScript(t, directory, `for name in a b; do qcmesh keygen --output $name.pem; done
		qcmesh sign --mesh production --committee eur --epoch 1 --round 1 --message release --output release.json a.pem
		qcmesh sign --mesh production --certificate release.json b.pem | sed -E '0,/"signature": *"[^"]{8}/s//"signature": "AAAAAAAA/' > damaged.json`)
	runSign := func(expectedStatus int, name string, arguments ...string) meshtest.Output {
		return meshtest.RunCommand(t, expectedStatus, append([]string{"sign", "--directory", directory, "--certificate", filepath.Join(directory, name)}, arguments...)...)
	}
	keyPath := filepath.Join(directory, "b.pem")
	runSign(exitError, "release.json", keyPath).RequireText(`valid for mesh "local"`, "--mesh")
	runSign(exitError, "release.json", "--print-bytes").RequireText(`valid for mesh "local"`)
	runSign(exitError, "release.json", "--mesh", "rehearsal", keyPath).RequireText(`valid for mesh "rehearsal"`)
	runSign(0, "damaged.json", "--mesh", "production", keyPath).RequireText("warning: the earlier signature")
}
