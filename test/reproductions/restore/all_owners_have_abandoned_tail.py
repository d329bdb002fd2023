#!/usr/bin/env python3
# Under the release a884166, every disk has the same damaged registry entry before a restore, and an epoch is pruned afterwards. The mesh is then upgraded.
# Expected: each log has the chosen entries and none behind the damaged one, and the mesh runs after a restore.
from restore.tail_support import *


def run_test(work_directory):
    mesh, size = upgrade_mesh_with_abandoned_tails(work_directory, NODES, must_withhold=False)
    wait_until(lambda: all(get_log_size(mesh, node) >= size for node in NODES), 30)
    time.sleep(2)  # gossip
    if (sizes := [get_log_size(mesh, node) for node in NODES]) != [size] * len(NODES):
        return f"the log sizes are {sizes}, expected {size}"
    mesh.run_command("restore", "--all")
    if not mesh.wait_until_ready(NODES):
        return f"the nodes are not ready: {mesh.describe_nodes(NODES)}"


run_scenario(run_test)
