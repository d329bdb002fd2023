#!/usr/bin/env python3
# A node is replaced while none runs, gets an anchorPath as the command's warning says, and becomes active. Later the operator removes anchorPath from all nodes.
# Expected (rollbacks.md: the check "ends when the node becomes active"): the group starts. CONTROL=1 omits the replacement.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    if not IS_CONTROL:
        mesh.run_command("topology", "replace", "node-4", "--yes")
    for node in NODES:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorPath=f"{work_directory}/anchor-{node}.bin"))
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for node in NODES:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.pop("anchorPath"))
    mesh.start_nodes(NODES)
    require_condition(lambda: (status := mesh.get_status(4)).get("ready") or "anchorPath" in status.get("waitingFor", ""), "the start")
    if not mesh.get_status(4).get("ready"):
        return f"node-4 has been active, but waits for {mesh.get_status(4).get('waitingFor')}"


run_scenario(run_test)
