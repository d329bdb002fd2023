#!/usr/bin/env python3
# anchorPath is set only on the hosts. All five machines are lost, replaced while none runs, and given backups of data/ that a884166 wrote. Later the new machines return to images.
# Expected (rollbacks.md: a replacement waits if "the last start on its data/" had anchorPath): they wait, or no second digest is accepted. CONTROL=1 lets this release write the backups.
import harness
from open.scenario_support import *


def run_test(work_directory):
    if not IS_CONTROL:
        harness.QCMESH = os.environ.get("EARLIER_RELEASE") or build_release(work_directory, "a884166")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    for node in NODES:
        config_path = f"{mesh.directory}/nodes/node-{node}/config.json"
        edit_config(config_path, lambda config: config.update(anchorPath=f"{work_directory}/lost-anchor-{node}.bin"))
        mesh.start_nodes([node], f"{work_directory}/hosts")
        edit_config(config_path, lambda config: config.pop("anchorPath"))
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    harness.QCMESH = QCMESH
    for node in NODES:
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        mesh.replace_data(node, f"{work_directory}/hosts/nodes/node-{node}/data")
    mesh.start_nodes(NODES)
    require_condition(lambda: all((status := mesh.get_status(node)).get("ready") or "anchorPath" in status.get("waitingFor", "") for node in NODES), "the check")
    if not mesh.get_status(0).get("ready"):
        return None
    mesh.run_command("restore", "--all", "--yes", "--confirm-stopped", ",".join(f"node-{node}" for node in NODES))
    mesh.register_committee("eur", 1, signers)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    restart_from_machines(mesh, NODES, "image")
    return check_second_digest(mesh, signers)


run_scenario(run_test)
