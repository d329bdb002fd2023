#!/usr/bin/env python3
# All machines are lost. Their nodes are replaced on a new host and restored, and the running gateway's directory gets the new config.json.
# Expected: the gateway accepts again within 70 s, as `evidence watch` recovers from that file. CONTROL=1 keeps the addresses.
from harness import *


def run_test(work_directory):
    mesh, signers, nodes = Mesh(f"{work_directory}/mesh"), create_signers("eur"), range(5)
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    socket_path = f"{work_directory}/gateway.sock"
    mesh.processes["gateway"] = subprocess.Popen([QCMESH, "gateway", "--directory", mesh.directory, "--listen", f"unix:{socket_path}"], stderr=subprocess.DEVNULL)
    def is_accepted(epoch):
        request = json.dumps({"certificate": sign_certificate("eur", epoch, 1, "release", signers)})
        return ACCEPT in subprocess.run(["curl", "-s", "-m", "10", "--unix-socket", socket_path, "--json", request,
                                         "http://localhost/qcmesh.v1.VerifierService/Verify"], text=True, capture_output=True).stdout
    if not wait_until(lambda: is_accepted(1), 20):
        raise RuntimeError("setup: the gateway does not accept")
    mesh.stop_nodes(nodes)
    for node in nodes:
        mesh.run_command("topology", "replace", f"node-{node}", "--without-quorum", "--yes", *([] if os.environ.get("CONTROL") == "1" else ["--host", "127.0.0.9"]))
    mesh.load_endpoints()
    mesh.start_nodes(nodes)
    wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in nodes), 20)
    epoch = int(json.loads(mesh.run_command("restore", "--all", "--json", "--confirm-stopped", ",".join(f"node-{node}" for node in nodes)).stdout)["unusedEpoch"])
    mesh.register_committee("eur", epoch, signers)
    mesh.require_verdict(0, sign_certificate("eur", epoch, 1, "release", signers), ACCEPT)
    if not wait_until(lambda: is_accepted(epoch), 70):
        return "the gateway still holds 70 s after the restore, although its config.json has the new addresses"


run_scenario(run_test)
