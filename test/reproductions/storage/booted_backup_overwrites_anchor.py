#!/usr/bin/env python3
# A backup of the node and anchor directories is test-booted twice, and later unpacked over the real ones, whose data/ was removed. The real journals stay in place.
# Expected: the group holds. CONTROL=1 does not boot the backup.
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
    for node in NODES:
        mesh.replace_data(node, None)
    shutil.copytree(backup_directory, mesh.directory, dirs_exist_ok=True)
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers, is_known_stale=False) or check_restore(mesh, signers)


run_with_both_anchor_settings(run_test)
