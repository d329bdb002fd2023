#!/usr/bin/env python3
"""After a power loss, the replacement of one dead node is refused as a loss of the majority if two other nodes were ever replaced."""
from open.scenario_support import *


def scenario(work_directory):
    mesh, signers = start_mesh(work_directory)
    for node in () if IS_CONTROL else (0, 1):
        mesh.stop_nodes([node])
        mesh.run_command("topology", "replace", f"node-{node}")
        mesh.start_until_ready([node])
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES)
    mesh.start_nodes(range(4))
    require_condition(lambda: all("node-4" in mesh.get_status(node).get("waitingFor", "") for node in range(4)), "the cold start")
    result = mesh.run_command("topology", "replace", "node-4", must_succeed=False)
    if result.returncode != 0:
        mesh.run_command("topology", "replace", "node-4", "--yes")
    mesh.start_nodes([4])
    if not mesh.wait_until_ready(NODES):
        raise RuntimeError("setup: the group needs a restore")
    if result.returncode != 0:
        return f"the four other disks were intact, but: {result.stderr.splitlines()[-1]}"


run_scenario(scenario)
