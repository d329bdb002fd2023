#!/usr/bin/env python3
# anchorPath is set only on the hosts, and a node is replaced while no node runs.
# Expected: the replacement has an anchorPath, or the command names the setting. CONTROL=1 leaves the other nodes running.
from open.scenario_support import *


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    for node in NODES:
        config_path = f"{mesh.directory}/nodes/node-{node}/config.json"
        edit_config(config_path, lambda config: config.update(anchorPath=f"{work_directory}/anchor-{node}.bin"))
        mesh.start_nodes([node], f"{work_directory}/hosts")
        edit_config(config_path, lambda config: config.pop("anchorPath"))
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    mesh.stop_nodes([4] if IS_CONTROL else NODES, signal.SIGTERM)
    result = mesh.run_command("topology", "replace", "node-4", must_succeed=not IS_CONTROL)
    with open(f"{mesh.directory}/nodes/node-4/config.json") as file:
        if "anchorPath" not in file.read() + result.stdout + result.stderr:
            return "`topology replace` dropped anchorPath without a message"


run_scenario(run_test)
