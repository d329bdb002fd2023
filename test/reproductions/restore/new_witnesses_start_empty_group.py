#!/usr/bin/env python3
"""Eight of ten machines are installed again. node-5 and node-6 keep their disks, with reports of group 0, but start last.
Group 0 must not start as a new mesh in the meantime. CONTROL=1 starts those two first."""
from harness import *

NODES, KEPT = range(10), [5, 6]


def run_reinstallation(directory):
    mesh, signers = Mesh(f"{directory}/mesh", len(NODES)), create_signers("eur")
    shutil.copytree(f"{mesh.directory}/nodes", f"{directory}/installed")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.require_verdict(0, sign_certificate("eur", 1, mesh.find_round("eur", 1, 0), "first", signers), ACCEPT)
    time.sleep(2)
    mesh.stop_nodes(NODES)
    installed = sorted(set(NODES) - set(KEPT))
    for node in installed:
        shutil.rmtree(mesh.get_anchor_directory(node))
        shutil.rmtree(f"{mesh.directory}/nodes/node-{node}")
        shutil.copytree(f"{directory}/installed/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    if os.environ.get("CONTROL"):
        mesh.start_nodes(KEPT)
        wait_until(lambda: all("waitingFor" in mesh.get_status(node) for node in KEPT), 10)
    mesh.start_nodes(installed)
    if wait_until(lambda: any(mesh.get_status(node).get("ready") for node in range(5)), 5):
        return "group 0 is ready on new disks, without its registry and its acceptance"
    if not os.environ.get("CONTROL"):
        mesh.start_nodes(KEPT)
    if not wait_until(lambda: all("qcmesh restore" in mesh.get_status(node).get("waitingFor", "") for node in range(5)), 30):
        return f"group 0 asks for no restore: {mesh.get_status(0)}"
    mesh.run_command("restore", "--all", "--json")
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, mesh.find_round("eur", 1, 0), "second", signers))
    return not response.get("historyIncomplete") and f"the lost key is not sealed: {describe_response(response)}"


run_with_both_anchor_settings(run_reinstallation)
