#!/usr/bin/env python3
"""A gateway shows signers as quarantined in a verdict of group 1. All machines then roll back. The gateway notices at group 1 that
the registry log is shorter, but accepts those signers at group 0, whose last verdict for it is older than the images.
CONTROL=1 also gets a verdict from group 0 before the rollback."""
import atexit
from harness import *

def scenario(work):
    mesh, nodes, socket_path = Mesh(f"{work}/mesh", 10), range(10), f"{work}/gateway.sock"
    mesh.start_until_ready(nodes)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    rounds = [[mesh.find_round("eur", 1, group, first_round) for first_round in (1, 1000, 2000)] for group in (0, 1)]
    gateway = subprocess.Popen([QCMESH, "gateway", "--directory", mesh.directory, "--listen", f"unix:{socket_path}"], stderr=subprocess.DEVNULL)
    atexit.register(gateway.kill)
    wait_until(lambda: socket.socket(socket.AF_UNIX).connect_ex(socket_path) == 0, 10)

    def decide(round_number, text):
        for _ in range(10):
            connection = http.client.HTTPConnection("localhost")
            connection.sock = socket.socket(socket.AF_UNIX)
            connection.sock.connect(socket_path)
            connection.request("POST", "/qcmesh.v1.VerifierService/Verify", json.dumps({"certificate": sign_certificate("eur", 1, round_number, text, signers[:7])}), {"Content-Type": "application/json"})
            response = json.loads(connection.getresponse().read())
            if response["reason"] != "REASON_NO_MAJORITY":
                break
        print(round_number, text, describe_response(response))
        return response

    decide(rounds[0][0], "a")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work}/images")
    mesh.start_until_ready(nodes)
    decide(rounds[1][0], "a")
    if not wait_until(lambda: all(signer["status"] == "SIGNER_STATUS_QUARANTINED" for signer in decide(rounds[1][0], "b")["signers"]), 15):
        raise RuntimeError("setup: the signers are not quarantined")
    if os.environ.get("CONTROL"):
        decide(rounds[0][1], "a")
    mesh.stop_nodes(nodes)
    shutil.rmtree(f"{mesh.directory}/nodes"); shutil.copytree(f"{work}/images", f"{mesh.directory}/nodes")
    mesh.start_until_ready(nodes)
    if decide(rounds[1][2], "a")["reason"] != "REASON_ROLLBACK_DETECTED":
        raise RuntimeError("setup: the gateway has no alarm for group 1")
    if decide(rounds[0][2], "a")["verdict"] == ACCEPT:
        return "after its rollback alarm, the gateway accepts a certificate of 7 signers that it has itself reported as quarantined"

run_scenario(scenario)
