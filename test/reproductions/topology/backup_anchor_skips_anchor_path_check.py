#!/usr/bin/env python3
# The hosts get anchorPath after their first run, so each node directory keeps an anchor.bin. Three machines are lost and replaced while no node runs.
# The replacements get data/ and anchor.bin* from a backup. Expected (DUR-06): none becomes ready without an anchorPath. CONTROL=1 copies only data/.
from open.scenario_support import *

REPLACED = [2, 3, 4]


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for node in NODES:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorPath=f"{work_directory}/anchor-{node}.bin"))
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, REPLACED, "backup")
    for node in REPLACED:
        shutil.rmtree(f"{mesh.directory}/nodes/node-{node}")
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        mesh.replace_data(node, f"{mesh.directory}/backup/node-{node}/data")
        for path in [] if IS_CONTROL else glob.glob(f"{mesh.directory}/backup/node-{node}/anchor.bin*"):
            shutil.copy(path, f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(NODES)
    require_condition(lambda: all((status := mesh.get_status(node)).get("ready") or "anchorPath" in status.get("waitingFor", "") for node in REPLACED), "the check")
    if ready := [node for node in REPLACED if mesh.get_status(node).get("ready")]:
        return f"the replacements {ready} are ready without the anchorPath that their peers use"


run_scenario(run_test)
