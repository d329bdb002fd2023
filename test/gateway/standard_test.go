package gateway

import (
	"fmt"
	"syscall"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	healthv1 "google.golang.org/grpc/health/grpc_health_v1"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"github.com/wilhaven/qcmesh/client"
	"github.com/wilhaven/qcmesh/internal/operations/meshdirectory"
	"github.com/wilhaven/qcmesh/internal/testtools/meshtest"
	"github.com/wilhaven/qcmesh/proto/qcmesh/v1/qcmeshv1connect"
)

// dialServers connects to node 0 and to a new gateway.
func dialServers(t *testing.T, mesh *meshtest.Mesh) map[string]*grpc.ClientConn {
	config, err := client.LoadConfig(meshdirectory.GetClientDirectory(mesh.Directory))
	meshtest.RequireNoError(t, err)
	return map[string]*grpc.ClientConn{
		"verifier": dialGRPC(t, config.Endpoints[0], credentials.NewTLS(config.TLS)),
		"gateway":  dialGateway(t, startGateway(t, mesh)),
	}
}

func TestHealthFollowsReadiness(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	mesh.KillNodes(mesh.ListOwners(0)...)
	meshtest.RequireNoError(t, mesh.Start(0)) // alone, it cannot become ready
	var watches []healthv1.Health_WatchClient
	for name, conn := range dialServers(t, mesh) {
		health := healthv1.NewHealthClient(conn)
		for _, service := range []string{"", qcmeshv1connect.VerifierServiceName} {
			response, err := health.Check(meshtest.NewContext(t), &healthv1.HealthCheckRequest{Service: service}, grpc.WaitForReady(true))
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, fmt.Sprintf("health of %q at the %s", service, name), response.Status, healthv1.HealthCheckResponse_NOT_SERVING)
		}
		_, err := health.Check(t.Context(), &healthv1.HealthCheckRequest{Service: "other.Service"})
		meshtest.RequireEqual(t, "code for an unknown service", status.Code(err), codes.NotFound)
		watch, err := health.Watch(meshtest.NewContext(t), new(healthv1.HealthCheckRequest))
		meshtest.RequireNoError(t, err)
		watches = append(watches, watch)
	}
	requireUpdates := func(expected healthv1.HealthCheckResponse_ServingStatus) {
		for _, watch := range watches {
			update, err := watch.Recv()
			meshtest.RequireNoError(t, err)
			meshtest.RequireEqual(t, "watched health", update.Status, expected)
		}
	}
	requireUpdates(healthv1.HealthCheckResponse_NOT_SERVING)
	mesh.StartNodes(1, 2, 3, 4, 5)
	requireUpdates(healthv1.HealthCheckResponse_SERVING)
}

func TestReflectionDescribesEveryListedService(t *testing.T) {
	t.Parallel()
	expectedNames := map[string][]string{
		"gateway":  {"qcmesh.v1.VerifierService", "grpc.health.v1.Health"},
		"verifier": {"qcmesh.v1.VerifierService", "grpc.health.v1.Health", "qcmesh.v1.AdminService"},
	}
	for server, conn := range dialServers(t, meshtest.StartMesh(t, 6)) {
		stream, err := reflectionv1.NewServerReflectionClient(conn).ServerReflectionInfo(meshtest.NewContext(t))
		meshtest.RequireNoError(t, err)
		sendRequest := func(request *reflectionv1.ServerReflectionRequest) *reflectionv1.ServerReflectionResponse {
			meshtest.RequireNoError(t, stream.Send(request))
			response, err := stream.Recv()
			meshtest.RequireNoError(t, err)
			return response
		}
		var names []string
		list := sendRequest(&reflectionv1.ServerReflectionRequest{MessageRequest: new(reflectionv1.ServerReflectionRequest_ListServices)})
		for _, service := range list.GetListServicesResponse().GetService() {
			names = append(names, service.Name)
			symbol := &reflectionv1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: service.Name}
			response := sendRequest(&reflectionv1.ServerReflectionRequest{MessageRequest: symbol})
			if len(response.GetFileDescriptorResponse().GetFileDescriptorProto()) == 0 {
				t.Errorf("the %s describes %s as %v, expected a file descriptor", server, service.Name, response)
			}
		}
		meshtest.RequireEqual(t, "services of the "+server, names, expectedNames[server])
	}
}

func TestHealthWatchNamesAnUnknownServiceAndFailsAtShutdown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.StartMesh(t, 6)
	gateway := startGateway(t, mesh)
	conns := dialServers(t, mesh)
	conns["gateway"] = dialGateway(t, gateway)
	var watches []healthv1.Health_WatchClient
	for name, conn := range conns {
		watch, err := healthv1.NewHealthClient(conn).Watch(meshtest.NewContext(t), &healthv1.HealthCheckRequest{Service: "other.Service"})
		meshtest.RequireNoError(t, err)
		update, err := watch.Recv()
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "status at the "+name, update.Status, healthv1.HealthCheckResponse_SERVICE_UNKNOWN)
		watches = append(watches, watch)
	}
	meshtest.RequireNoError(t, gateway.Process.Signal(syscall.SIGTERM))
	mesh.GetProcess(0).Signal(syscall.SIGTERM)
	for _, watch := range watches {
		_, err := watch.Recv()
		meshtest.RequireEqual(t, "code after SIGTERM", status.Code(err), codes.Unavailable)
	}
}

func TestGatewayIsServingWhileAnyGroupHasAMajority(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{5, 6} {
		mesh := meshtest.StartMesh(t, 2*replicas)
		conn := dialGateway(t, startGateway(t, mesh))
		waitForHealth(t, conn, healthv1.HealthCheckResponse_SERVING)
		mesh.KillNodes(append(mesh.ListOwners(0)[:3], mesh.ListOwners(1)[:2]...)...)
		waitForHealth(t, conn, healthv1.HealthCheckResponse_SERVING)
		mesh.KillNodes(mesh.ListOwners(1)[2]) // In groups of six, half of each group is still ready.
		response, err := healthv1.NewHealthClient(conn).Check(meshtest.NewContext(t), new(healthv1.HealthCheckRequest))
		meshtest.RequireNoError(t, err)
		meshtest.RequireEqual(t, "health", response.Status, healthv1.HealthCheckResponse_NOT_SERVING)
	}
}
