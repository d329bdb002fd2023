#!/usr/bin/env python3
"""A coordinated client has steady traffic while the five nodes move to new hosts within a minute, its coordinator last.
A coordinator's response has no address book version, so the client learns no address. CONTROL=1 uses direct votes."""
import atexit
from harness import *

def scenario(work):
    mesh, socket_path = Mesh(f"{work}/mesh"), f"{work}/gateway.sock"
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.run_command("identity", "issue", "bank/payments", "--output", f"{work}/client")
    with open(f"{work}/client/config.json") as file:
        config = json.load(file)
    with open(f"{work}/client/config.json", "w") as file:
        json.dump({**config, "coordinated": not os.environ.get("CONTROL")}, file)
    gateway = subprocess.Popen([QCMESH, "gateway", "--client-directory", f"{work}/client", "--listen", f"unix:{socket_path}"], stderr=subprocess.DEVNULL)
    atexit.register(gateway.kill)
    wait_until(lambda: socket.socket(socket.AF_UNIX).connect_ex(socket_path) == 0, 10)
    rounds = iter(range(10**6))

    def is_accepted():
        connection = http.client.HTTPConnection("localhost")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.connect(socket_path)
        connection.request("POST", "/qcmesh.v1.VerifierService/Verify", json.dumps({"certificate": sign_certificate("eur", 1, next(rounds), "a", signers)}), {"Content-Type": "application/json"})
        return json.loads(connection.getresponse().read()).get("verdict") == ACCEPT

    def send_traffic():
        if not all(wait_until(is_accepted, 10) for _ in range(20)):
            raise RuntimeError("setup: no acceptance before the last move")

    send_traffic()
    for node in sorted(range(5), key=lambda node: int(mesh.get_status(node)["usage"]["acceptCount"])):
        send_traffic()
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}", "--host", f"127.0.0.{node + 2}")
        mesh.load_endpoints()
        mesh.start_until_ready([node])
        time.sleep(1)
    if not wait_until(is_accepted, 75):
        return "a client that had acceptances between all moves holds for 75 s on a healthy mesh"

run_scenario(scenario)
