#!/usr/bin/env python3
# Every node declares an anchor directory outside its machine's snapshots. Over time each node is replaced. Whole machines are then rolled back.
# Expected: the replacements keep the declaration, so the anchors reveal the rollback. CONTROL=1 omits the replacements.
from rollback_support import *

NODES = range(5)


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    for node in NODES:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorDirectory=f"{work_directory}/anchors"))
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    for node in [] if IS_CONTROL else NODES:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}")
        mesh.start_until_ready([node])
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "backup")
    mesh.start_until_ready(NODES)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    roll_back_machines(mesh, NODES, "backup")
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all(mesh.get_status(node).get("knownStale") for node in NODES), 30):
        return f"the anchors do not reveal the rollback: {mesh.describe_nodes(NODES)}"
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "second", signers[:7]))
    if response.get("verdict") == ACCEPT:
        return "a second digest is accepted after the rollback"


run_scenario(scenario)
