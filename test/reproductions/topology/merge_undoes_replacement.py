#!/usr/bin/env python3
# node-4 and node-3 are replaced. While no node runs, an older backup of admin/ replaces node-3 again, because its machine was stolen.
# Expected: after `topology activate`, the stolen key is revoked, or the command fails. CONTROL=1 omits the first replacement of node-3.
from open.scenario_support import *


def run_test(work_directory):
    (mesh, _), nodes, backup_directory = start_mesh(work_directory, 10), range(10), f"{work_directory}/backup"
    replace_tree(f"{mesh.directory}/admin", f"{backup_directory}/admin")
    for node in [4] if IS_CONTROL else [4, 3]:
        mesh.stop_nodes([node])
        mesh.run_command("topology", "replace", f"node-{node}")
        mesh.start_until_ready([node])
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, [3], "stolen")
    for node in (3, 8):
        run_in_directory(backup_directory, "topology", "replace", f"node-{node}", "--without-quorum")
        replace_tree(f"{backup_directory}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(nodes)
    mesh.wait_until_ready(nodes, 6)
    result = subprocess.run([QCMESH, "topology", "activate", "--adopt", "node-3,node-4", "--timeout", "5s", "--directory", backup_directory], text=True, capture_output=True)
    time.sleep(2)
    print("exit status", result.returncode, result.stderr, "exit statuses:", mesh.get_exit_statuses())
    restart_from_machines(mesh, [3], "stolen")
    if "has the changes of both" in result.stderr and mesh.wait_until_ready([3], 10):
        return "the merge reported the changes of both books, but the replaced machine of node-3 is a ready owner"


run_scenario(run_test)
