#!/usr/bin/env python3
"""All machines but node-8 return to images, and get a false `resume`. Node-8 then starts on a newer backup of data/, and sets it aside.
Expected: once that store is put back, as docs/operations.md says, a restore keeps its acceptances."""
from storage.anchor_support import *

NODES, NEWER_NODE = range(10), 8
OTHER_NODES = [node for node in NODES if node != NEWER_NODE]


def run_restore(directory):
    mesh, signers = Mesh(f"{directory}/mesh", len(NODES), is_declared=False), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{directory}/images")
    mesh.start_until_ready(NODES)
    mesh.register_committee("usd", 1, create_signers("usd"))
    wait_for_registry(mesh, NODES)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 1), "first", signers)
    mesh.stop_nodes([5, 6], signal.SIGTERM)  # The acceptance then needs node-8.
    mesh.require_verdict(NEWER_NODE, certificate, ACCEPT)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.rmtree(mesh.get_anchor_directory(NEWER_NODE))
    for node in OTHER_NODES:
        shutil.rmtree(f"{mesh.directory}/nodes/node-{node}")
        shutil.copytree(f"{directory}/images/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_with_resume(OTHER_NODES)
    mesh.start_nodes([NEWER_NODE])
    data_directory = mesh.get_data_directory(NEWER_NODE)
    require_condition(lambda: glob.glob(f"{data_directory}/set-aside-*") and mesh.get_status(NEWER_NODE).get("ready"), "the refill of node-8")

    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.move(glob.glob(f"{data_directory}/set-aside-*")[0], f"{directory}/store")
    shutil.rmtree(data_directory)
    shutil.move(f"{directory}/store", data_directory)
    mesh.start_nodes(NODES)
    require_condition(lambda: mesh.wait_until_held(NODES), "the request for a statement")
    mesh.run_command("restore", "--all")
    response = mesh.decide_certificate(1, certificate | {"signatures": certificate["signatures"][:1]})
    if not response.get("possiblyAcceptedDigests"):
        return f"expected the acceptance of the store that was set aside, got {describe_response(response)}"


run_scenario(run_restore)
