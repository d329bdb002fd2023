#!/usr/bin/env python3
# As upgraded_pruned_store_has_abandoned_entries.py. Two intact nodes are emptied before `resume`, and the operator runs the command that the nodes name.
# Expected: the abandoned entries reach no other node, and the group decides. CONTROL=1 empties only one.
from restore.tail_support import *


def run_test(work_directory):
    mesh, size = upgrade_mesh_with_abandoned_tails(work_directory, [2])
    start_with_empty_data(mesh, [4] if IS_CONTROL else [3, 4])
    if (result := mesh.resume_groups(must_succeed=False)).returncode == 0:
        return check_log_sizes(mesh, size)
    print(result.stderr)
    # The statement lets the emptied nodes pull the log, after which they ask their peers again.
    is_restore_requested = wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 5)
    if get_log_size(mesh, 0) != size:
        return f"two emptied disks added {get_log_size(mesh, 0) - size} abandoned entries to the log of the intact nodes"
    if not is_restore_requested:
        return f"`resume` fails, and not all nodes ask for a restore: {mesh.describe_nodes(NODES)}"
    mesh.run_command("restore", "--group", "0")


run_scenario(run_test)
