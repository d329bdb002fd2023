#!/usr/bin/env python3
# node-4 is replaced. admin/ is restored from an older backup, and issues an identity while the mesh runs; then it replaces node-3 while no node runs.
# Expected: both revoked-nodes.json files name node-4. CONTROL=1 keeps the current admin/.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    mesh.stop_nodes([4])
    mesh.run_command("topology", "replace", "node-4")
    mesh.start_until_ready([4])
    if not IS_CONTROL:
        replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    mesh.run_command("identity", "issue", "bank/payments", "--output", f"{work_directory}/bank")
    mesh.stop_nodes(NODES)
    shutil.rmtree(f"{mesh.directory}/nodes")  # They are on their hosts.
    mesh.run_command("topology", "replace", "node-3", "--without-quorum")
    paths = [f"{directory}/revoked-nodes.json" for directory in (f"{work_directory}/bank", f"{mesh.directory}/client")]
    if incomplete := [path for path in paths if not os.path.exists(path) or "node-4" not in open(path).read()]:
        return f"{incomplete} lack node-4"


run_scenario(run_test)
