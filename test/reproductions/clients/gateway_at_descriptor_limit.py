#!/usr/bin/env python3
"""A gateway has fewer file descriptors than the mesh has verifiers. It decides certificates, so its health should be SERVING.
CONTROL=1 gives it 1,024."""
import atexit
from harness import *

GROUP_COUNT = 7

def scenario(work):
    mesh, socket_path = Mesh(f"{work}/mesh", 5 * GROUP_COUNT), f"{work}/gateway.sock"
    mesh.start_until_ready(range(5 * GROUP_COUNT))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    gateway = subprocess.Popen(["prlimit", f"--nofile={1024 if os.environ.get('CONTROL') else 32}", QCMESH, "gateway", "--directory", mesh.directory, "--listen", f"unix:{socket_path}"], stderr=open(f"{work}/gateway.log", "w"))
    atexit.register(gateway.kill)
    wait_until(lambda: os.path.exists(socket_path), 10)
    time.sleep(4)
    connection = http.client.HTTPConnection("localhost")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.settimeout(20)
    connection.sock.connect(socket_path)

    def call_method(path, request):
        connection.request("POST", path, json.dumps(request), {"Content-Type": "application/json"})
        return json.loads(connection.getresponse().read())

    verdicts = [call_method("/qcmesh.v1.VerifierService/Verify", {"certificate": sign_certificate("eur", 1, round_number, "a", signers)}).get("verdict") for round_number in range(40)]
    print(verdicts.count(ACCEPT), "of 40 accepted;", str(call_method("/qcmesh.v1.VerifierService/GetStatus", {}).get("waitingFor"))[-100:], str(call_method("/qcmesh.v1.VerifierService/ListEvidence", {}))[:200])
    if not wait_until(lambda: "NOT" not in call_method("/grpc.health.v1.Health/Check", {})["status"], 20):
        return f"the gateway accepted {verdicts.count(ACCEPT)} of 40 certificates, but is NOT_SERVING for 20 s on a healthy mesh"

run_scenario(scenario)
