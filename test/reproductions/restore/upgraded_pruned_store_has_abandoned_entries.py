#!/usr/bin/env python3
# Under the release a884166, the only surviving disk of a restore has a damaged registry entry, and an epoch is pruned afterwards. The mesh is then upgraded.
# Expected: the entries behind the damaged one reach no node's log, and the mesh runs after `resume`. CONTROL=1 omits the damage.
from restore.tail_support import *


def run_test(work_directory):
    mesh, size = upgrade_mesh_with_abandoned_tails(work_directory, [2], not IS_CONTROL)
    mesh.resume_groups()
    return check_log_sizes(mesh, size)


run_scenario(run_test)
