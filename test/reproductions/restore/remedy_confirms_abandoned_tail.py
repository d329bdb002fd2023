#!/usr/bin/env python3
# As upgraded_pruned_store_has_abandoned_entries.py, with two salvaged disks. The operator empties them one at a time, before `resume`.
# Expected: the abandoned entries reach no other node. CONTROL=1 empties both at once.
from restore.tail_support import *

SURVIVORS = [2, 3]


def run_test(work_directory):
    mesh, size = upgrade_mesh_with_abandoned_tails(work_directory, SURVIVORS)
    for nodes in [SURVIVORS] if IS_CONTROL else [[node] for node in SURVIVORS]:
        start_with_empty_data(mesh, nodes)
    mesh.resume_groups()
    return check_log_sizes(mesh, size)


run_scenario(run_test)
