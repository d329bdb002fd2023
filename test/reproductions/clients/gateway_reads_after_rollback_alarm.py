#!/usr/bin/env python3
"""A gateway that holds with ROLLBACK_DETECTED still answers GetRecord for the key that it accepted, with no digest and
historyIncomplete false, and ListEvidence without the proofs that it showed as stored. CONTROL=1 restarts without the rollback."""
import atexit
from harness import *

def call_gateway(socket_path, method, request):
    connection = http.client.HTTPConnection("localhost")
    connection.sock = socket.socket(socket.AF_UNIX)
    connection.sock.connect(socket_path)
    connection.request("POST", f"/qcmesh.v1.VerifierService/{method}", json.dumps(request), {"Content-Type": "application/json"})
    return json.loads(connection.getresponse().read())

def scenario(work):
    mesh, nodes, socket_path = Mesh(f"{work}/mesh"), range(5), f"{work}/gateway.sock"
    mesh.start_until_ready(nodes)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work}/images")
    mesh.start_until_ready(nodes)
    gateway = subprocess.Popen([os.environ.get("GATEWAY_BINARY", QCMESH), "gateway", "--directory", mesh.directory, "--listen", f"unix:{socket_path}"], stderr=subprocess.DEVNULL)
    atexit.register(gateway.kill)
    wait_until(lambda: os.path.exists(socket_path), 10)
    verify = lambda *arguments: call_gateway(socket_path, "Verify", {"certificate": sign_certificate("eur", 1, *arguments)})
    for arguments, verdict in (((1, "a", signers), ACCEPT), ((2, "a", signers[:1]), REFUSE), ((2, "b", signers[:1]), REFUSE)):
        if not wait_until(lambda: verify(*arguments).get("verdict") == verdict, 15):
            raise RuntimeError("setup: no verdict")
    if not wait_until(lambda: "EVIDENCE_STATE_STORED" in str(call_gateway(socket_path, "ListEvidence", {})), 15):
        raise RuntimeError("setup: no stored proof")
    mesh.stop_nodes(nodes)
    if not os.environ.get("CONTROL"):
        shutil.rmtree(f"{mesh.directory}/nodes"); shutil.copytree(f"{work}/images", f"{mesh.directory}/nodes")
    mesh.start_until_ready(nodes)
    wait_until(lambda: verify(3, "a", signers).get("reason") != "REASON_NO_MAJORITY", 15)
    print("Verify:", describe_response(verify(3, "a", signers)))
    record = call_gateway(socket_path, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1})
    evidence = call_gateway(socket_path, "ListEvidence", {})
    print("GetRecord:", str(record)[-130:], "\nListEvidence:", str(evidence)[:100])
    if record.get("possiblyAcceptedDigests") == [] and not record["historyIncomplete"] or evidence.get("evidence") == []:
        return "after its own rollback alarm the gateway reports an accepted key as unused with a complete history, and no evidence"

run_scenario(scenario)
