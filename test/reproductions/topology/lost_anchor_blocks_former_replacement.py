#!/usr/bin/env python3
# node-4 is replaced while no node runs, and becomes active. Later one peer gets an anchorPath, and node-4 loses its anchor and marker, with data/ intact.
# Expected (DUR-08; docs/rollbacks.md: only "the new node's first start waits"): node-4 starts. CONTROL=1 keeps the anchor.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.run_command("topology", "replace", "node-4")
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes([0], signal.SIGTERM)
    edit_config(f"{mesh.directory}/nodes/node-0/config.json", lambda config: config.update(anchorPath=f"{work_directory}/node-0.bin"))
    mesh.start_until_ready([0])
    mesh.stop_nodes([4], signal.SIGTERM)
    for path in [] if IS_CONTROL else glob.glob(f"{mesh.directory}/nodes/node-4/anchor.bin*"):
        os.remove(path)
    mesh.start_nodes([4])
    if not mesh.wait_until_ready([4], 8):
        return f"with an intact disk, node-4 waits for {mesh.get_status(4).get('waitingFor')}"


run_scenario(run_test)
