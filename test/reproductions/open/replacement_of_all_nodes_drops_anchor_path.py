#!/usr/bin/env python3
# anchorPath is set only on the hosts. All five machines are lost, replaced while none runs, and restored from empty disks. Later the new machines return to images.
# Expected (DUR-06): the replacements wait for an anchorPath, or no second digest is accepted. CONTROL=1 adds the setting, as the command's warning says.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")

    def set_anchor_path(node, name):
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorPath=f"{work_directory}/{name}-{node}.bin"))

    for node in NODES:
        set_anchor_path(node, "lost-anchor")
        mesh.start_nodes([node], f"{work_directory}/hosts")
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.pop("anchorPath"))
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    mesh.stop_nodes(NODES)
    for node in NODES:
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        if IS_CONTROL:
            set_anchor_path(node, "new-anchor")
    mesh.start_nodes(NODES)
    require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in NODES), "the replacements' statuses")
    result = mesh.run_command("restore", "--all", "--yes", "--confirm-stopped", ",".join(f"node-{node}" for node in NODES), must_succeed=False)
    if any("anchorPath" in mesh.get_status(node).get("waitingFor", "") for node in NODES):
        return None
    result.check_returncode()
    mesh.register_committee("eur", 1, signers)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    restart_from_machines(mesh, NODES, "image")
    return check_second_digest(mesh, signers)


run_scenario(run_test)
