#!/usr/bin/env python3
# The anchors are on the root volume, and data/ on its own. The root volumes are imaged under a884166, the group restarts once, and is upgraded.
# The root volumes then return to their images, with every data/ intact, and this release starts.
# Expected (DUR-08): a node whose anchor is behind starts. CONTROL=1 omits the restart before the upgrade.
import harness
from open.scenario_support import *


def run_test(work_directory):
    current_binary = harness.QCMESH
    harness.QCMESH = build_release(work_directory, "a884166")
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "image")
    for binary in [harness.QCMESH] * (not IS_CONTROL) + [current_binary]:
        harness.QCMESH = binary
        mesh.start_until_ready(NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "intact")
    roll_back_machines(mesh, NODES, "image")
    mesh.restore_snapshot(NODES, "intact")
    mesh.start_nodes(NODES)
    if not mesh.wait_until_ready(NODES, 10):
        return f"with intact disks and old anchors, node-0 waits for {mesh.get_status(0).get('waitingFor')}"


run_scenario(run_test)
