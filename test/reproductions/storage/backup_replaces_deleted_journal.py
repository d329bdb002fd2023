#!/usr/bin/env python3
# The journals of idle nodes are deleted. The nodes stop cleanly 5 s later, and a backup of the node and anchor directories is copied over each.
# Expected: the group holds.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(mesh.directory, f"{work_directory}/backup")
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    time.sleep(3)
    for node in NODES:
        os.remove(get_journal_path(mesh, node))
    time.sleep(5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for node in NODES:
        mesh.replace_data(node, None)
    shutil.copytree(f"{work_directory}/backup", mesh.directory, dirs_exist_ok=True)
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers, is_known_stale=False) or check_restore(mesh, signers)


run_with_both_anchor_settings(run_test)
