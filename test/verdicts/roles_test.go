package verdicts

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/model/authority"
	"github.com/wilhaven/qcmesh/internal/model/topology"
	"github.com/wilhaven/qcmesh/internal/node/config"
	"github.com/wilhaven/qcmesh/internal/operations/demo"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/protocol/clientwire"
	"github.com/wilhaven/qcmesh/internal/protocol/collector"
	"github.com/wilhaven/qcmesh/internal/protocol/wire"
	"github.com/wilhaven/qcmesh/internal/rpc/router"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
	"github.com/wilhaven/qcmesh/receipt"
)

func (m *testMesh) getAdminService(node topology.NodeID, identityDirectory string) qcmeshv1connect.AdminServiceClient {
	return qcmeshv1connect.NewAdminServiceClient(newHTTPClient(m.t, identityDirectory), "https://"+m.endpoints[node])
}

// requireConnectionClosed fails if the server at address waits for a request.
func requireConnectionClosed(t *testing.T, address, protocol string, config *tls.Config) {
	t.Helper()
	config.NextProtos = []string{protocol}
	// A TLS 1.3 client finishes its handshake before the server checks its certificate.
	conn, err := tls.Dial("tcp", address, config)
	meshtest.RequireNoError(t, err)
	defer conn.Close()
	meshtest.RequireNoError(t, conn.SetReadDeadline(time.Now().Add(meshtest.Timeout)))
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read from %s: error is %v, expected a closed connection", address, err)
	}
}

func TestIdentitiesAreLimitedToTheirRoles(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 5)
	committee := mesh.RegisterCommittee("eur")
	node, err := config.Load(mesh.Directory, 0)
	meshtest.RequireNoError(t, err)
	clientConfig := loadTLSConfig(t, mesh.getClientDirectory())

	t.Run("peer port", func(t *testing.T) {
		requireConnectionClosed(t, node.Listen.Peer, wire.Protocol, clientConfig.Clone())
		requireConnectionClosed(t, node.Listen.Peer, wire.Protocol, loadTLSConfig(t, meshdirectory.GetAdminDirectory(mesh.Directory)))
	})
	t.Run("no identity or another mesh's", func(t *testing.T) {
		otherDirectory := filepath.Join(t.TempDir(), "mesh")
		meshtest.RunCommand(t, 0, "init", "--directory", otherDirectory, "--nodes", "5")
		for _, config := range []*tls.Config{{}, loadTLSConfig(t, config.GetNodeDirectory(otherDirectory, 1))} {
			config.RootCAs = clientConfig.RootCAs
			requireConnectionClosed(t, node.Listen.Peer, wire.Protocol, config)
			requireConnectionClosed(t, node.Listen.API, clientwire.VoteProtocol, config)
			requireConnectionClosed(t, node.Listen.API, clientwire.VerifyProtocol, config)
		}
	})
	t.Run("administrator methods", func(t *testing.T) {
		paths := []string{"/debug/pprof/", "/debug/pprof/profile", "/debug/pprof/trace"}
		methods := qcmeshv1.File_qcmesh_v1_admin_proto.Services().ByName("AdminService").Methods()
		for index := range methods.Len() {
			paths = append(paths, "/qcmesh.v1.AdminService/"+string(methods.Get(index).Name()))
		}
		for _, directory := range []string{mesh.getClientDirectory(), config.GetNodeDirectory(mesh.Directory, 1)} {
			for _, path := range paths {
				response, err := newHTTPClient(t, directory).Post("https://"+node.Listen.API+path, "application/json", strings.NewReader("{}"))
				meshtest.RequireNoError(t, err)
				response.Body.Close()
				meshtest.RequireEqual(t, "HTTP status of "+path, response.StatusCode, http.StatusForbidden)
			}
		}
	})
	t.Run("forwarding", func(t *testing.T) {
		forwarder := router.New(router.Config{TLS: clientConfig, Roots: router.NewRoots(clientConfig.RootCAs, nil, receipt.NewChecker), Directory: collector.NewDirectory(mesh.endpoints, 0)})
		defer forwarder.Close()
		signed, done := meshtest.SignFirst(committee, 1), make(chan error, 1)
		forwarder.Start(&collector.Call{
			Certificate: signed, Client: "other-client", Deadline: time.Now().Add(meshtest.Timeout),
			Done: func(_ *certificate.Result, err error) { done <- err },
		})
		if err := <-done; !strings.Contains(fmt.Sprint(err), "cannot ask for another") {
			t.Fatalf("error is %v, expected a rejection of the forwarded request", err)
		}
		meshtest.RequireEqual(t, "statement count", len(mesh.getRecord(0, signed.Key).Statements), 0)
	})
}

func TestEveryNodeRejectsUnsignedUpdatesAndInvalidEvidence(t *testing.T) {
	t.Parallel()
	mesh := startMesh(t, 10)
	committee := mesh.RegisterCommittee("eur")
	loaded, err := meshdirectory.LoadMesh(mesh.Directory)
	meshtest.RequireNoError(t, err)
	before, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)

	update := demo.NewCommittee(committee.Mesh, "usd").BuildUpdate()
	unsigned := loaded.Authority.Sign(update)
	clear(unsigned[:ed25519.SignatureSize])
	otherKey := authority.Signer{Mesh: committee.Mesh, PrivateKey: committee.Keys[0]}
	otherMesh := authority.Signer{Mesh: "other-mesh", PrivateKey: loaded.Authority.PrivateKey}
	loaded.AddressBook.Version++

	forged, consistent, otherCommittee := buildEvidence(committee, 0), buildEvidence(committee, 0), *committee
	forged.Statements[1].Signature[0] ^= 1
	consistent.Statements[1] = consistent.Statements[0]
	otherCommittee.Mesh = otherMesh.Mesh

	for _, node := range mesh.nodes {
		service := mesh.getAdminService(node, meshdirectory.GetAdminDirectory(mesh.Directory))
		for _, signed := range []authority.Signed{nil, unsigned, otherKey.Sign(update), otherMesh.Sign(update)} {
			_, err := service.ApplyUpdate(t.Context(), &qcmeshv1.ApplyUpdateRequest{SignedUpdate: signed})
			requireCode(t, err, connect.CodeInvalidArgument, authority.ErrSignature.Error())
		}
		_, err := service.InstallAddressBook(t.Context(), &qcmeshv1.InstallAddressBookRequest{SignedAddressBook: otherKey.Sign(&loaded.AddressBook)})
		requireCode(t, err, connect.CodeInvalidArgument, authority.ErrSignature.Error())
		for fragment, proof := range map[string]*qcmeshv1.Evidence{
			"statements[1].signature is not valid": forged, "do not conflict": consistent, "other-mesh": buildEvidence(&otherCommittee, 0),
		} {
			_, err := service.ImportEvidence(t.Context(), &qcmeshv1.ImportEvidenceRequest{Evidence: []*qcmeshv1.Evidence{proof}})
			requireCode(t, err, connect.CodeInvalidArgument, fragment)
		}
		mesh.requireDecision(node, meshtest.SignFirst(committee, 2), certificate.ReasonQuorumMet, 7)
	}
	after, err := mesh.OpenAdmin().FetchRegistry(t.Context())
	meshtest.RequireNoError(t, err)
	meshtest.RequireEqual(t, "registry checkpoint", after.Checkpoint(), before.Checkpoint())
}
