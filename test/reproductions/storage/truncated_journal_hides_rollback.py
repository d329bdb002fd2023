#!/usr/bin/env python3
# Every data/ is rolled back, and every journal is truncated: to 0 bytes, to 1 byte, to its header, or to the frames that it had at the backup.
# Expected: the group holds.
from storage.anchor_support import *

SECTOR_SIZE = 4096


def find_end_of_frames(path):
    with open(path, "rb") as file:
        return -(-len(file.read().rstrip(b"\0")) // SECTOR_SIZE) * SECTOR_SIZE


def run_test(work_directory):
    for size in (0, 1, 2 * SECTOR_SIZE, None):
        mesh, signers = start_mesh(f"{work_directory}/{size}")
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.create_snapshot(NODES, "backup")
        sizes = [find_end_of_frames(get_journal_path(mesh, node)) if size is None else size for node in NODES]
        mesh.start_until_ready(NODES)
        accept_first_digest(mesh, signers)
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.restore_snapshot(NODES, "backup")
        for node in NODES:
            os.truncate(get_journal_path(mesh, node), sizes[node])
        mesh.start_nodes(NODES)
        if violation := check_hold(mesh, signers) or check_restore(mesh, signers):
            return f"with journals of {sizes} bytes, {violation}"
        mesh.close_mesh()


run_with_both_anchor_settings(run_test)
