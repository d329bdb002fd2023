#!/usr/bin/env python3
# node-4 is replaced while no node runs, and becomes active. Later one peer gets a new anchorDirectory, and node-4 loses its anchor directory, with data/ intact.
# Expected (DUR-08): its peers refill it. CONTROL=1 keeps the anchor.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.run_command("topology", "replace", "node-4", "--without-quorum")
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes([0], signal.SIGTERM)
    set_anchor_directory(mesh, [0], f"{work_directory}/anchor-volume")
    mesh.start_until_ready([0])
    mesh.stop_nodes([4], signal.SIGTERM)
    if not IS_CONTROL:
        shutil.rmtree(mesh.get_anchor_directory(4))
    mesh.start_nodes([4])
    if not mesh.wait_until_ready([4], 8):
        return f"with an intact disk, node-4 waits for {mesh.get_status(4).get('waitingFor')}"


run_with_both_anchor_settings(run_test)
