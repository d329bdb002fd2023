#!/usr/bin/env python3
# Copies of node-0 and node-1 run on spare machines, and accept a digest with node-2 and node-3. After a power loss, the two
# original machines start beside node-4 and node-5. No anchor is copied or rolled back, so a declaration is true.
# Expected: those four accept no second digest. With node-2 and node-3, the group refuses it.
from open.scenario_support import *

OWNERS = range(6)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 6, replica_count=6)
    mesh.stop_nodes([0, 1], signal.SIGTERM)
    for node in (0, 1):
        shutil.move(mesh.get_anchor_directory(node), f"{work_directory}/anchor-{node}")
    mesh.start_nodes([0, 1], machine_directory=f"{work_directory}/spare")
    for node in (0, 1):
        shutil.move(f"{work_directory}/anchor-{node}", mesh.get_anchor_directory(node))
    require_condition(lambda: mesh.wait_until_ready([0, 1], 0), "the copies to be ready")
    mesh.stop_nodes([4, 5])
    accept_first_digest(mesh, signers, node=2)
    mesh.stop_nodes(OWNERS)
    mesh.start_nodes([0, 1, 4, 5])
    if (response := mesh.decide_certificate(4, sign_second_digest(signers), 8)).get("verdict") != HOLD:
        return f"without an endorser, the second digest gets {describe_response(response)}"
    mesh.start_nodes([2, 3])
    require_condition(lambda: mesh.wait_until_ready(OWNERS, 0), "all owners")
    mesh.require_verdict(4, sign_second_digest(signers), REFUSE)


run_with_both_anchor_settings(run_test)
