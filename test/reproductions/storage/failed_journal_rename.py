#!/usr/bin/env python3
# The anchors' directory is read-only from before an acceptance until each node has failed to rename its journal, and then writable again. Needs root.
# Expected: the group returns with no command. After the journals are lost and data/ has returned to a backup, it holds.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.create_snapshot(NODES, "backup")
    anchor_directory = f"{mesh.directory}/anchors"
    subprocess.run(["mount", "--bind", "-o", "ro", anchor_directory, anchor_directory], check=True)  # The open journals stay writable.
    try:
        accept_first_digest(mesh, signers)
        require_condition(lambda: all(read_log_lines(mesh, node, "read-only file system") for node in NODES), "failed renames")
    finally:
        subprocess.run(["umount", "--lazy", anchor_directory])
    if not mesh.wait_until_ready(NODES):
        return f"the nodes are not ready on a writable anchor directory: {mesh.describe_nodes(NODES)}"
    if encode_base64(hashlib.sha256(b"first").digest()) not in str(mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1})):
        return "the acceptance is lost"
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, "backup")
    for node in NODES:
        os.remove(get_journal_path(mesh, node))
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers) or check_restore(mesh, signers)


run_scenario(run_test)
