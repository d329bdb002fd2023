#!/usr/bin/env python3
# Evidence is stored after the last backup. All machines return from that backup, except node-0, of which only data/ does; group 1 starts empty.
# The operator runs the plain `restore` that `status` asks for, and `restore --all` if that fails.
# Expected: node-0 has the proofs in received-updates/, so the quarantined signers do not count. CONTROL=1 runs `restore --all` at once.
from storage.anchor_support import *


def check_evidence_survives(work_directory):
    mesh, signers, nodes = Mesh(f"{work_directory}/mesh", 10), create_signers("eur"), range(10)
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work_directory}/backup")
    mesh.start_until_ready(nodes)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "A", signers[:7]), ACCEPT)
    conflict = sign_certificate("eur", 1, 1, "B", signers[4:])
    if not wait_until(lambda: "'QUARANTINED': 3" in describe_response(mesh.decide_certificate(0, conflict)), 20):
        raise RuntimeError("setup: the evidence was not stored")
    time.sleep(1)
    mesh.stop_nodes(nodes)
    for name in ["node-0/data"] + [f"node-{node}" for node in nodes[1:]]:
        shutil.rmtree(f"{mesh.directory}/nodes/{name}")
        shutil.copytree(f"{work_directory}/backup/{name}", f"{mesh.directory}/nodes/{name}")
    for node in range(5, 10):
        mesh.replace_data(node, None)
    mesh.start_nodes(nodes)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(5, 10)), 30):
        raise RuntimeError("setup: group 1 does not wait for a restore")
    wait_after_rollback(mesh, range(5))
    if os.environ.get("CONTROL") or mesh.run_command("restore", must_succeed=False).returncode != 0:
        mesh.run_command("restore", "--all")
    mesh.register_committee("eur", 2, signers)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "C", signers[:7]), 15)
    return None if response.get("verdict") == REFUSE else f"quarantined signers count again: {describe_response(response)}"


run_rollback_variants(check_evidence_survives)
