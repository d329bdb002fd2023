// Package gateway tests `qcmesh gateway`, and the health and reflection services,
// with stock gRPC and HTTP clients.
package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health/grpc_health_v1"

	"github.com/wilhaven/qcmesh/certificate"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/rpc/apiconvert"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/internal/testtools/testlock"
	qcmeshv1 "github.com/wilhaven/qcmesh/proto/qcmesh/v1"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

const exitError = 2

func TestMain(m *testing.M) { meshtest.RunMain(m, testlock.Exclusive) }

func startGateway(t *testing.T, mesh *meshtest.Mesh) *meshtest.Gateway {
	return meshtest.StartGateway(t, meshdirectory.GetClientDirectory(mesh.Directory), "unix:"+meshtest.NewSocketPath(t))
}

func dialGRPC(t *testing.T, target string, transport credentials.TransportCredentials) *grpc.ClientConn {
	conn, err := grpc.NewClient(target, grpc.WithTransportCredentials(transport))
	meshtest.RequireNoError(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func dialGateway(t *testing.T, gateway *meshtest.Gateway) *grpc.ClientConn {
	if gateway.Network == "unix" {
		return dialGRPC(t, "unix:"+gateway.Address, insecure.NewCredentials())
	}
	return dialGRPC(t, gateway.Address, insecure.NewCredentials())
}

func callVerify(t *testing.T, conn *grpc.ClientConn, signed *certificate.Certificate) (*qcmeshv1.VerifyResponse, error) {
	response, request := new(qcmeshv1.VerifyResponse), &qcmeshv1.VerifyRequest{Certificate: apiconvert.CertificateToProto(signed)}
	err := conn.Invoke(meshtest.NewContext(t), qcmeshv1connect.VerifierServiceVerifyProcedure, request, response)
	if response.Reason == qcmeshv1.Reason_REASON_ROLLBACK_DETECTED {
		t.Errorf("%s: both digests were accepted, and the gateway has withheld the second", signed.Key)
	}
	return response, err
}

func waitForHealth(t *testing.T, conn *grpc.ClientConn, expected grpc_health_v1.HealthCheckResponse_ServingStatus) {
	t.Helper()
	meshtest.WaitUntil(t, func() error {
		response, err := grpc_health_v1.NewHealthClient(conn).Check(t.Context(), new(grpc_health_v1.HealthCheckRequest))
		if err == nil && response.Status != expected {
			return fmt.Errorf("the status is %s, expected %s", response.Status, expected)
		}
		return err
	})
}

// httpResponse has the status of a response and, for an error, its fields.
type httpResponse struct {
	Status        int
	Code, Message string
}

// postJSON calls a method of the verifier service. header overrides the defaults.
func postJSON(t *testing.T, client *http.Client, baseURL, method, body string, header map[string]string) httpResponse {
	t.Helper()
	url := baseURL + "/" + qcmeshv1connect.VerifierServiceName + "/" + method
	request, err := http.NewRequestWithContext(meshtest.NewContext(t), http.MethodPost, url, strings.NewReader(body))
	meshtest.RequireNoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	for name, value := range header {
		request.Header.Set(name, value)
	}
	if host := header["Host"]; host != "" {
		request.Host = host
	}
	response, err := client.Do(request)
	meshtest.RequireNoError(t, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	meshtest.RequireNoError(t, err)
	result := httpResponse{Status: response.StatusCode}
	if result.Status != http.StatusOK && len(data) > 0 {
		meshtest.RequireNoError(t, json.Unmarshal(data, &result))
	}
	return result
}

func newHTTPClient(gateway *meshtest.Gateway) *http.Client {
	dial := func(context.Context, string, string) (net.Conn, error) {
		return net.Dial(gateway.Network, gateway.Address)
	}
	return &http.Client{Transport: &http.Transport{DialContext: dial, DisableKeepAlives: true}}
}
