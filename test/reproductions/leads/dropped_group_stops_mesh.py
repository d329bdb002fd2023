#!/usr/bin/env python3
# A second copy of admin/ adds group 1, whose nodes run but are not activated. The operator's copy rotates with --discard-address-book,
# and restarts its nodes, as docs/operations.md says. Expected: group 0 keeps deciding. CONTROL=1 first adopts the group in a replacement, so that it stays.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, other = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/other"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{other}/admin")
    run_in_directory(other, "topology", "add", "--nodes", 5)
    for node in range(5, 10):
        mesh.processes[node] = subprocess.Popen([QCMESH, "node", "--id", f"node-{node}", "--directory", other], stderr=subprocess.DEVNULL)
    time.sleep(3)
    if IS_CONTROL:
        mesh.stop_nodes([4], signal.SIGTERM)
        mesh.run_command("topology", "replace", "node-4")
        mesh.start_until_ready([4])
    accept_first_digest(mesh, signers)
    if run_verbose(mesh.directory, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s").returncode:
        raise RuntimeError("setup: the rotation failed")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.start_nodes(NODES)
    time.sleep(3)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 3, "first", signers[:7]), 8)
    describe_nodes(mesh, NODES)
    if response.get("verdict") != ACCEPT:
        return f"after the restart group 0 answers {describe_response(response)}"


run_scenario(run_test)
