#!/usr/bin/env python3
# Three hosts have anchorPath, which makes any rollback of the group known. They are lost, and replaced with backups of data/ while the other two run.
# Expected (README: only empty disks and an ignored warning lose the setting): a warning, a wait, or no second digest after a rollback. CONTROL=1 stops the other two first.
from open.scenario_support import *

REPLACED, SURVIVING = [2, 3, 4], [0, 1]


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    for node in REPLACED:
        config_path = f"{mesh.directory}/nodes/node-{node}/config.json"
        edit_config(config_path, lambda config: config.update(anchorPath=f"{work_directory}/lost-anchor-{node}.bin"))
        mesh.start_nodes([node], f"{work_directory}/hosts")
        edit_config(config_path, lambda config: config.pop("anchorPath"))
    mesh.start_nodes(SURVIVING)
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    mesh.stop_nodes(NODES if IS_CONTROL else REPLACED, signal.SIGTERM)
    for node in REPLACED:
        result = mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        if "anchorPath" in result.stdout + result.stderr:
            return None
        mesh.replace_data(node, f"{work_directory}/hosts/nodes/node-{node}/data")
    mesh.start_nodes(REPLACED)
    require_condition(lambda: all((status := mesh.get_status(node)).get("ready") or "anchorPath" in status.get("waitingFor", "") for node in REPLACED), "the check")
    if not mesh.get_status(REPLACED[0]).get("ready"):
        return None
    mesh.register_committee("eur", 1, signers)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    restart_from_machines(mesh, NODES, "image")
    return check_second_digest(mesh, signers)


run_scenario(run_test)
