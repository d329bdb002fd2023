#!/usr/bin/env python3
"""A signer signs a digest for a key that is already pruned. Each node's disk is then replaced, one at a time.

Expected: a refill loses nothing (DUR-04), so the signer's second digest for that key becomes evidence (VER-12).
CONTROL=1 restarts the nodes on their disks. OUTSIDER=1 uses an open epoch and a registered signer that is no member.
"""
from open.scenario_support import *


def check_refill(work_directory):
    mesh, signers = start_mesh(work_directory)
    if os.environ.get("OUTSIDER"):
        mesh.register_committee("usd", 1, signers := create_signers("usd"))
        mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    else:
        pruned_range = {"committee": "eur", "epoch": 1, "throughRound": 10}
        mesh.apply_registry([build_epoch_line("eur", 2, signers), {"seal": pruned_range}, {"prune": pruned_range}])
    wait_for_registry(mesh, NODES)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), REFUSE)
    time.sleep(2)
    for node in NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        if not os.environ.get("CONTROL"):
            mesh.replace_data(node, None)
        mesh.start_until_ready([node])
        time.sleep(1)  # anti-entropy
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)
    wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3, 10)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "next", signers[:7]), 15)
    if response.get("verdict") == ACCEPT:
        return f"three signers signed two digests for eur/1/1 and still count: {describe_response(response)}"


run_scenario(check_refill)
