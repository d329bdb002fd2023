package gateway

import (
	"errors"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"google.golang.org/grpc"

	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/operations/supervisor"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// createClientDirectory returns the client directory of a mesh that is not running.
func createClientDirectory(t *testing.T) string {
	ports, err := supervisor.ReservePorts(1)
	meshtest.RequireNoError(t, err)
	t.Cleanup(ports.Release)
	directory := t.TempDir()
	meshtest.RequireNoError(t, meshdirectory.Init(meshdirectory.Options{Directory: directory, NodeCount: 1, Replicas: 1, BasePort: ports.BasePort}))
	return meshdirectory.GetClientDirectory(directory)
}

func requireListenError(t *testing.T, clientDirectory, address, fragment string) {
	t.Helper()
	meshtest.RunCommand(t, exitError, "gateway", "--client-directory", clientDirectory, "--listen", address).RequireText(fragment)
}

func requireServing(t *testing.T, gateway *meshtest.Gateway) {
	t.Helper()
	meshtest.RequireEqual(t, "code of an empty request", postJSON(t, newHTTPClient(gateway), "http://localhost", "Verify", "{}", nil).Code, "invalid_argument")
}

func TestSocketIsPrivateExclusiveAndReplacedAfterACrash(t *testing.T) {
	t.Parallel()
	clientDirectory, path := createClientDirectory(t), meshtest.NewSocketPath(t)
	first := meshtest.StartGateway(t, clientDirectory, "unix:"+path)
	info, err := os.Stat(path)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "mode of the socket", info.Mode(), fs.ModeSocket|0o600)
	requireListenError(t, clientDirectory, "unix:"+path, "in use by another gateway")
	requireServing(t, first)

	meshtest.RequireNoError(t, first.Process.Kill())
	_ = first.Wait()
	requireServing(t, meshtest.StartGateway(t, clientDirectory, "unix://"+path))
}

func TestListenLeavesOtherFilesUnchanged(t *testing.T) {
	t.Parallel()
	clientDirectory, path := createClientDirectory(t), meshtest.NewSocketPath(t)
	meshtest.RequireNoError(t, os.WriteFile(path, []byte("content"), 0o600))
	requireListenError(t, clientDirectory, "unix:"+path, "is not a socket")
	content, err := os.ReadFile(path)
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "content of the file", string(content), "content")

	path = meshtest.NewSocketPath(t)
	listener, err := net.Listen("unix", path)
	meshtest.RequireNoError(t, err)
	defer listener.Close()
	requireListenError(t, clientDirectory, "unix:"+path, "in use by another process")
	conn, err := net.Dial("unix", path)
	meshtest.RequireNoError(t, err)
	conn.Close()
}

func TestInvalidListenAddressesAreRefused(t *testing.T) {
	t.Parallel()
	clientDirectory, path := createClientDirectory(t), meshtest.NewSocketPath(t)
	for address, fragment := range map[string]string{
		":0":                             "expected localhost or a loopback IP address",
		"0.0.0.0:0":                      "expected localhost or a loopback IP address",
		"[::]:0":                         "expected localhost or a loopback IP address",
		"localhost.invalid:0":            "expected localhost or a loopback IP address",
		"localhost":                      "expected unix:PATH",
		path:                             "expected unix:PATH",
		"unix:":                          "expected a file name",
		"unix:@qcmesh-test":              "abstract socket",
		"unix:" + path + "/missing.sock": "no such file or directory",
		"unix:" + path + strings.Repeat("x", 100): "expected at most",
	} {
		requireListenError(t, clientDirectory, address, fragment)
	}
}

func TestPortNeedsTrustInLocalUsers(t *testing.T) {
	t.Parallel()
	clientDirectory := createClientDirectory(t)
	for _, address := range []string{"localhost:0", "127.0.0.1:0", "[::1]:0"} {
		requireListenError(t, clientDirectory, address, "pass --trust-local-users")
	}
}

func TestSocketThatOtherUsersCanReplaceNeedsTrustInLocalUsers(t *testing.T) {
	t.Parallel()
	const otherID = 65534
	clientDirectory := createClientDirectory(t)
	for _, test := range []struct {
		name, socketPath, changedDirectory string
		mode                               fs.FileMode
		userID, groupID                    int
		isRefused                          bool
	}{
		{"readable directory", "a/b/s", "a/b", 0o755, -1, -1, false},
		{"sticky ancestor", "a/b/s", "a", fs.ModeSticky | 0o777, -1, -1, false},
		{"private link", "c/link/s", "c", 0o755, -1, -1, false},
		{"private group", "a/b/s", "a/b", 0o775, -1, 0, false},
		{"writable directory", "a/b/s", "a/b", 0o777, -1, -1, true},
		{"sticky directory", "a/b/s", "a/b", fs.ModeSticky | 0o777, -1, -1, true},
		{"writable ancestor", "a/b/s", "a", 0o777, -1, -1, true},
		{"replaceable link", "c/link/s", "c", 0o777, -1, -1, true},
		{"link below a writable ancestor", "c/link/s", "a", 0o777, -1, -1, true},
		{"writable parent of a link's target", "c/link/../s", "a", fs.ModeSticky | 0o777, -1, -1, true},
		{"shared group", "a/b/s", "a/b", 0o770, -1, otherID, true},
		{"ancestor of another user", "a/b/s", "a", 0o755, otherID, -1, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			if os.Geteuid() != 0 && max(test.userID, test.groupID) >= 0 {
				t.Skip("chown needs root")
			}
			root := filepath.Dir(meshtest.NewSocketPath(t))
			changed, address := filepath.Join(root, test.changedDirectory), "unix:"+root+"/"+test.socketPath
			meshtest.RequireNoError(t, errors.Join(os.MkdirAll(root+"/a/b", 0o700), os.Mkdir(root+"/c", 0o700), os.Symlink("../a/b", root+"/c/link"),
				os.Chown(changed, test.userID, test.groupID), os.Chmod(changed, test.mode)))
			var flags []string
			if test.isRefused {
				requireListenError(t, clientDirectory, address, "pass --trust-local-users")
				flags = append(flags, "--trust-local-users")
			}
			requireServing(t, meshtest.StartGateway(t, clientDirectory, address, flags...))
		})
	}
}

func TestLoopbackPortRefusesWebPages(t *testing.T) {
	t.Parallel()
	gateway := meshtest.StartGateway(t, createClientDirectory(t), "localhost:0", "--trust-local-users")
	const statusServed = http.StatusBadRequest // the request has no certificate
	for _, test := range []struct {
		name, value    string
		expectedStatus int
	}{
		{"Host", gateway.Address, statusServed},
		{"Host", "localhost", statusServed},
		{"Host", "[::1]:80", statusServed},
		{"Host", "page.invalid", http.StatusForbidden},
		{"Host", "127.0.0.1.invalid:80", http.StatusForbidden},
		{"Origin", "https://page.invalid", http.StatusForbidden},
		{"Origin", "null", http.StatusForbidden},
		{"Content-Type", "text/plain", http.StatusUnsupportedMediaType},
		{"Content-Type", "application/x-www-form-urlencoded", http.StatusUnsupportedMediaType},
		{"Content-Type", "multipart/form-data", http.StatusUnsupportedMediaType},
		{"Content-Type", "", http.StatusUnsupportedMediaType},
	} {
		response := postJSON(t, newHTTPClient(gateway), "http://localhost", "Verify", "{}", map[string]string{test.name: test.value})
		meshtest.RequireEqual(t, "status with "+test.name+": "+test.value, response.Status, test.expectedStatus)
	}
}

func TestSIGTERMAnswersOpenRequestsAndRemovesTheSocket(t *testing.T) {
	t.Parallel()
	path := meshtest.NewSocketPath(t)
	gateway := meshtest.StartGateway(t, createClientDirectory(t), "unix:"+path)
	description := &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}
	stream, err := dialGateway(t, gateway).NewStream(meshtest.NewContext(t), description, qcmeshv1connect.VerifierServiceVerifyStreamProcedure)
	meshtest.RequireNoError(t, err)
	signed := meshtest.SignFirst(demo.NewCommittee(meshdirectory.DefaultMesh, "eur"), 1)
	meshtest.RequireNoError(t, stream.SendMsg(&qcmeshv1.VerifyStreamRequest{RequestId: 1, Certificate: apiconvert.CertificateToProto(signed)}))
	// The response to this malformed request shows that the gateway has read the first.
	meshtest.RequireNoError(t, stream.SendMsg(&qcmeshv1.VerifyStreamRequest{RequestId: 2}))
	responses := make(map[uint64]*qcmeshv1.VerifyStreamResponse)
	for range 2 {
		response := new(qcmeshv1.VerifyStreamResponse)
		meshtest.RequireNoError(t, stream.RecvMsg(response))
		responses[response.RequestId] = response
		if response.RequestId == 2 {
			meshtest.RequireNoError(t, gateway.Process.Signal(syscall.SIGTERM))
		}
	}
	meshtest.RequireEqual(t, "verdict", responses[1].GetResponse().GetVerdict(), qcmeshv1.Verdict_VERDICT_HOLD)
	meshtest.RequireNoError(t, gateway.Wait()) // although the stream is still open
	if _, err := os.Lstat(path); !os.IsNotExist(err) {
		t.Errorf("stat of the socket returned %v, expected it to be removed", err)
	}
}

func TestOldGatewayLeavesTheSocketOfItsSuccessor(t *testing.T) {
	t.Parallel()
	clientDirectory, path := createClientDirectory(t), meshtest.NewSocketPath(t)
	old := meshtest.StartGateway(t, clientDirectory, "unix:"+path)
	meshtest.RequireNoError(t, errors.Join(os.Remove(path), os.Remove(path+".lock")))
	successor := meshtest.StartGateway(t, clientDirectory, "unix:"+path)
	meshtest.RequireNoError(t, old.Process.Signal(syscall.SIGTERM))
	meshtest.RequireNoError(t, old.Wait())
	requireServing(t, successor)
}
