#!/usr/bin/env python3
# A backup of admin/, which lacks a replacement of node-4, replaces node-3 while no node runs. All five nodes become ready without a merge.
# Later that node-3 is lost in a power loss. The other nodes start, and the current admin/ replaces it.
# Expected: the lost machine's key is revoked, and a running gateway uses the new node-3. CONTROL=1 leaves the other nodes running.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    for copy in ("backup", "current"):
        for name in ("admin", "client"):
            replace_tree(f"{mesh.directory}/{name}", f"{work_directory}/{copy}/{name}")

    def replace_node(copy, node):
        subprocess.run([QCMESH, "topology", "replace", f"node-{node}", "--without-quorum", "--directory", f"{work_directory}/{copy}"], check=True, capture_output=True)
        replace_tree(f"{work_directory}/{copy}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
        shutil.rmtree(f"{work_directory}/{copy}/nodes")

    def decide_at_gateway(round_number):
        connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT + 190, timeout=10)
        connection.request("POST", "/qcmesh.v1.VerifierService/Verify", json.dumps({"certificate": sign_certificate("eur", 1, round_number, "first", signers[:7])}),
                           {"Content-Type": "application/json"})
        return json.load(connection.getresponse()).get("verdict")

    mesh.stop_nodes([4])
    replace_node("current", 4)
    mesh.start_until_ready([4])
    mesh.stop_nodes(NODES)
    replace_node("backup", 3)
    mesh.start_until_ready(NODES)
    for copy in ("current", "backup"):
        result = subprocess.run([QCMESH, "status", "--directory", f"{work_directory}/{copy}"], text=True, capture_output=True)
        print(f"status from {copy} exits {result.returncode}:", result.stdout, result.stderr)
    lost_context, lost_generation = mesh.load_tls_context(f"{mesh.directory}/nodes/node-3"), mesh.get_status(3)["keyGeneration"]
    mesh.processes["gateway"] = subprocess.Popen([QCMESH, "gateway", "--directory", f"{work_directory}/current", "--trust-local-users", "--listen", f"127.0.0.1:{BASE_PORT + 190}"])
    time.sleep(2)
    require_condition(lambda: decide_at_gateway(1) == ACCEPT, "an acceptance at the gateway")
    mesh.stop_nodes([3] if IS_CONTROL else NODES)
    mesh.start_nodes([] if IS_CONTROL else [0, 1, 2, 4])
    require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in (0, 1, 2, 4)), "the other nodes")
    replace_node("current", 3)
    mesh.start_nodes([3])
    require_condition(lambda: mesh.wait_until_ready(NODES, 1), "ready nodes")
    violations = []
    if "nodeId" in mesh.call_method(0, "GetStatus", {}, tls_context=lost_context):
        violations.append(f"node-0 admits the replaced key of generation {lost_generation}; the new key has {mesh.get_status(3)['keyGeneration']}")
    mesh.stop_nodes([0, 1])
    mesh.require_verdict(2, sign_certificate("eur", 1, 2, "first", signers[:7]), ACCEPT)
    if not wait_until(lambda: decide_at_gateway(3) == ACCEPT, 10):
        violations.append("the gateway holds although three nodes decide")
    return "; ".join(violations)


run_scenario(run_test)
