#!/usr/bin/env python3
# Overwrites the journals of running, idle nodes with older ones by cp, which keeps the inode. 5 s later, stops the nodes and rolls back data/ only.
# Expected: each node notices the overwrite, so the group holds, even with declared anchors. CONTROL=1 replaces the journals by rename instead.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for node in NODES:
        shutil.copyfile(get_journal_path(mesh, node), f"{work_directory}/journal-{node}")
    mesh.create_snapshot(NODES, "backup")
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    time.sleep(3)
    for node in NODES:
        (os.rename if IS_CONTROL else shutil.copyfile)(f"{work_directory}/journal-{node}", get_journal_path(mesh, node))
    time.sleep(5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, "backup")
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers, is_known_stale=False) or check_restore(mesh, signers)


run_with_both_anchor_settings(run_test)
