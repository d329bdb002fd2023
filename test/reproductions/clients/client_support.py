"""A gateway process and shared set-up for the scripts of this directory."""
import atexit, http.client, json, os, socket, subprocess
from harness import *

IS_CONTROL = bool(os.environ.get("CONTROL"))


def start_process(arguments, **options):
    process = subprocess.Popen(list(map(str, arguments)), **options)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


class Gateway:
    def __init__(self, client_directory, socket_path, prefix=(), expects_rollback=False):
        """Without expects_rollback, a second acceptance that the gateway withholds raises an error, so that it does not pass for a hold."""
        self.expects_rollback = expects_rollback
        self.socket_path, self.log_path = socket_path, socket_path + ".log"
        with open(self.log_path, "a") as log:
            self.process = start_process([*prefix, QCMESH, "gateway", "--client-directory", client_directory, "--listen", f"unix:{socket_path}"], stderr=log)
        if not wait_until(lambda: is_listening(socket_path), 10):
            raise RuntimeError("setup: the gateway did not start")

    def call_method(self, method, request, service="qcmesh.v1.VerifierService"):
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(12)
        try:
            connection.sock.connect(self.socket_path)
            connection.request("POST", f"/{service}/{method}", json.dumps(request), {"Content-Type": "application/json"})
            return json.loads(connection.getresponse().read())
        except (OSError, ValueError, http.client.HTTPException) as error:
            return {"code": "connection_error", "message": str(error)}
        finally:
            connection.close()

    def get_health(self):
        return self.call_method("Check", {}, "grpc.health.v1.Health").get("status")

    def verify_certificate(self, certificate, include_receipt=False):
        response = self.call_method("Verify", {"certificate": certificate, "includeReceipt": include_receipt})
        if response.get("reason") == "REASON_ROLLBACK_DETECTED" and not self.expects_rollback:
            raise AssertionError(f"the owners accepted a second digest for round {certificate['round']}, which the gateway has withheld")
        return response


def replace_node(mesh, node, host):
    mesh.stop_nodes([node], signal.SIGTERM)
    mesh.run_command("topology", "replace", f"node-{node}", "--host", host)
    mesh.load_endpoints()
    mesh.start_until_ready([node])
