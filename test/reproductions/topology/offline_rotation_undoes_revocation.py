#!/usr/bin/env python3
# node-4 is revoked. While no node runs, an older backup of admin/ rotates with --yes, and its address book is copied to the nodes.
# Expected: the key of node-4 stays revoked. CONTROL=1 uses a current backup.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    key_arguments, backup_directory = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup_directory}/admin")
    mesh.stop_nodes([4])
    mesh.run_command("identity", "revoke", "node-4", "--force")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup_directory}/admin")
    subprocess.run([QCMESH, "authority", "rotate", *key_arguments, "--yes", "--timeout", "1s", "--without-quorum", "--directory", backup_directory], capture_output=True)
    for node in NODES:
        shutil.copy(f"{backup_directory}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(NODES)
    if mesh.wait_until_ready([4], 15):
        return "node-4 is a ready owner again with its revoked key"


run_scenario(run_test)
