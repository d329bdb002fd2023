#!/usr/bin/env python3
# Every node has an anchorPath outside its machine's snapshots, as docs/rollbacks.md advises. Over time each node is replaced. Whole machines are then rolled back, without the anchors' volume.
# Expected (DUR-06, DUR-09): the anchors reveal the rollback, or `topology replace` says that it dropped the setting. CONTROL=1 omits the replacements.
from rollback_support import *

NODES = range(5)


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    for node in NODES:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorPath=f"{work_directory}/anchor-{node}.bin"))
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    for node in [] if IS_CONTROL else NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        result = mesh.run_command("topology", "replace", f"node-{node}")
        if "anchor" in result.stdout + result.stderr:
            return None
        mesh.start_until_ready([node])
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "backup")
    mesh.start_until_ready(NODES)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    roll_back_machines(mesh, NODES, "backup")
    mesh.start_nodes(NODES)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "second", signers[:7]))
    if response.get("verdict") == ACCEPT:
        return "`topology replace` silently dropped anchorPath, and a second digest is accepted after the rollback"


run_scenario(scenario)
