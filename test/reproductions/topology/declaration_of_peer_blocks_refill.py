#!/usr/bin/env python3
# node-4 is replaced while no node runs, and becomes active. Later node-0 gets a new anchorDirectory, and node-4 loses its data/.
# Expected (docs/operations.md, Backups): an empty disk is refilled with no command. CONTROL=1 replaces node-4 while the others run.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes([4] if IS_CONTROL else NODES, signal.SIGTERM)
    mesh.run_command("topology", "replace", "node-4", "--without-quorum")
    mesh.start_until_ready(set(NODES) - set(mesh.processes))
    accept_first_digest(mesh, signers)
    mesh.stop_nodes([0], signal.SIGTERM)
    set_anchor_directory(mesh, [0], f"{work_directory}/anchor-volume")
    mesh.start_until_ready([0])
    mesh.stop_nodes([4])
    mesh.replace_data(4, None)
    mesh.start_nodes([4])
    if not mesh.wait_until_ready([4], 10):
        return f"node-4, which has been active, waits for {mesh.get_status(4).get('waitingFor')}"


run_with_both_anchor_settings(run_test)
