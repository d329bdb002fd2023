#!/usr/bin/env python3
# node-0's key is revoked, and all nodes stop. A mock at node-0's address presents that key, and returns the old topology and no evidence.
# Expected: an auditor's `evidence list` fails. CONTROL=1 runs it with admin/.
import http.server
from open.scenario_support import *


class RevokedNodeHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers.get("Content-Length", 0)))
        body = self.server.topology if self.path.endswith("GetTopology") else b""
        self.send_response_only(200)
        self.send_header("Content-Type", "application/proto")
        self.send_header("Content-Length", len(body))
        self.end_headers()
        self.wfile.write(body)


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(f"{mesh.directory}/nodes/node-0/cert.pem", f"{mesh.directory}/nodes/node-0/key.pem")
    connection = http.client.HTTPSConnection(mesh.endpoints[0], context=mesh.tls_context)
    connection.request("POST", "/qcmesh.v1.VerifierService/GetTopology", b"", {"Content-Type": "application/proto"})
    topology = connection.getresponse().read()
    mesh.run_command("identity", "revoke", "node-0", "--force")
    mesh.run_command("identity", "issue", "auditor/risk", "--output", f"{work_directory}/auditor/client")
    mesh.stop_nodes(NODES)
    server = http.server.ThreadingHTTPServer(("127.0.0.1", BASE_PORT), RevokedNodeHandler)
    server.socket, server.topology = context.wrap_socket(server.socket, server_side=True), topology
    threading.Thread(target=server.serve_forever, daemon=True).start()
    directory = mesh.directory if IS_CONTROL else f"{work_directory}/auditor"
    if subprocess.run([QCMESH, "evidence", "list", "--timeout", "10s", "--directory", directory]).returncode == 0:
        return "`evidence list` took its answer from a revoked key"


run_scenario(run_test)
