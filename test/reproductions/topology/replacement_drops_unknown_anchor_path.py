#!/usr/bin/env python3
# anchorPath is set only on the hosts, and a node is replaced while no node runs.
# Expected: the replacement does not become ready until it has an anchorPath too. CONTROL=1 sets that before its first start.
from open.scenario_support import *


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    for node in NODES:
        config_path = f"{mesh.directory}/nodes/node-{node}/config.json"
        edit_config(config_path, lambda config: config.update(anchorPath=f"{work_directory}/anchor-{node}.bin"))
        mesh.start_nodes([node], f"{work_directory}/hosts")
        edit_config(config_path, lambda config: config.pop("anchorPath"))
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.run_command("topology", "replace", "node-4")
    shutil.rmtree(f"{work_directory}/hosts/nodes/node-4")
    for node in range(4):
        replace_tree(f"{work_directory}/hosts/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(range(4))
    if not IS_CONTROL:
        mesh.start_nodes([4])
        require_condition(lambda: mesh.wait_until_ready(range(4)), "the ready peers")
        require_condition(lambda: (status := mesh.get_status(4)).get("ready") or "anchorPath" in status.get("waitingFor", ""), "node-4's recovery")
        if mesh.wait_until_ready([4], 3):
            return "the replacement is ready without the anchorPath that its peers use"
        mesh.stop_nodes([4], signal.SIGTERM)
    edit_config(f"{mesh.directory}/nodes/node-4/config.json", lambda config: config.update(anchorPath=f"{work_directory}/anchor-4.bin"))
    mesh.start_nodes([4])
    if not mesh.wait_until_ready(NODES):
        return "the replacement is not ready although it has an anchorPath"


run_scenario(run_test)
