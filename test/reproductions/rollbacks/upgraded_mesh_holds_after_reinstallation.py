#!/usr/bin/env python3
# Release 3cdeeb1f accepts a digest, and is upgraded. All six machines are then installed again, and start as new.
# One machine's latest data and anchor directories are put back. Expected: no second digest is accepted, before or after a restore.
import os, sys
sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from rollback_finds_support import *


def run_test(work_directory):
    harness.QCMESH = build_release(work_directory, "3cdeeb1f")
    (mesh, signers), nodes = create_mesh(work_directory), list_owners(0)
    copy_node_directories(mesh, nodes, installed := f"{work_directory}/installed")
    start_with_committee(mesh, nodes, signers)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    harness.QCMESH = QCMESH
    for _ in range(3):  # The kept disk then has a higher incarnation than its successor, so its peers take its registry log.
        mesh.start_until_ready(nodes)
        mesh.stop_nodes(nodes, signal.SIGTERM)

    kept_paths = [f"{mesh.directory}/nodes/node-0", mesh.get_anchor_directory(0)]
    for path in kept_paths:
        os.rename(path, f"{path}.kept")
    shutil.copytree(f"{installed}/node-0", kept_paths[0])
    reinstall_machines(mesh, nodes[1:], installed)
    mesh.start_until_ready(nodes)
    mesh.stop_nodes([0], signal.SIGTERM)
    for path in kept_paths:
        shutil.rmtree(path)
        os.rename(f"{path}.kept", path)
    mesh.start_nodes([0])
    require_condition(lambda: int(mesh.get_status(1).get("checkpoint", {}).get("size", 0)) > 0, "the registry log of the returned disk")
    if violation := find_second_acceptance(mesh, signers, 1, 1, timeout_seconds=3):
        return violation
    mesh.run_command("restore", "--yes", "--all")
    response = mesh.decide_certificate(1, sign_second_digest(signers, 1))
    if response.get("verdict") != REFUSE or not response["historyIncomplete"]:
        return f"expected a refusal that sets historyIncomplete, got {describe_response(response)}"


run_scenario(run_test)
