#!/usr/bin/env python3
# A backup is test-booted twice in isolation. The real mesh starts once and accepts a release, and every data/ is then replaced with that backup's.
# Expected: the anchors, which stay, reveal the rollback, and the latest data/ can return. CONTROL=1 does not boot the backup.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    with use_copy(mesh, backup_directory := shutil.copytree(mesh.directory, f"{work_directory}/backup")):
        for _ in range(0 if IS_CONTROL else 2):
            mesh.start_with_resume(NODES)
            mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "latest")
    for node in NODES:
        mesh.replace_data(node, f"{backup_directory}/nodes/node-{node}/data")
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers) or check_return_of_latest_data(mesh, signers, "latest")


run_with_both_anchor_settings(run_test)
