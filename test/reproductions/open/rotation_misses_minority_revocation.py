#!/usr/bin/env python3
# node-4 is revoked while only node-0 and node-1 run. Later only the other three run, and an older backup of admin/ rotates the authority key.
# Expected: the key of node-4 stays revoked. CONTROL=1 also keeps node-2 running during the revocation.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    key_arguments, backup, current = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", f"{work_directory}/current"
    mesh.run_command("authority", "enroll", *key_arguments)
    for copy in (backup, current):
        replace_tree(f"{mesh.directory}/admin", f"{copy}/admin")
    mesh.stop_nodes([3, 4] if IS_CONTROL else [2, 3, 4], signal.SIGTERM)
    run_in_directory(current, "identity", "revoke", "node-4", "--force", "--yes")
    mesh.stop_nodes([0, 1, 2] if IS_CONTROL else [0, 1], signal.SIGTERM)
    mesh.start_nodes([2, 3, 4])
    require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in ([2, 3] if IS_CONTROL else [2, 3, 4])), "the other nodes")
    subprocess.run([QCMESH, "authority", "rotate", *key_arguments, "--timeout", "3s", "--directory", backup], capture_output=True)
    for node in (0, 1):
        shutil.copy(f"{backup}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes([0, 1])
    if mesh.wait_until_ready([4], 20):
        return "node-4 is a ready owner again with its revoked key"


run_scenario(run_test)
