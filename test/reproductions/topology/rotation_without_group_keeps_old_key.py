#!/usr/bin/env python3
# Group 1 is added. While no node runs, an older backup of admin/ rotates the authority key, and its address book is copied to group 0.
# Expected: the old key changes nothing once the nodes run. CONTROL=1 uses a current backup.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    mesh.stop_nodes(range(10), signal.SIGTERM)
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    reinstated = ",".join(f"node-{node}" for node in range(10 if IS_CONTROL else 5))
    subprocess.run([QCMESH, "authority", "rotate", *key_arguments, "--reinstate", reinstated, "--timeout", "1s", "--without-quorum", "--yes", "--directory", backup], capture_output=True)
    copy_keys(mesh, backup, range(10 if IS_CONTROL else 5))
    for node in NODES:
        shutil.copy(f"{backup}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_until_ready(range(10))
    if mesh.run_command("identity", "revoke", "bank/payments", "--force", "--timeout", "10s", must_succeed=False).returncode == 0:
        return "the superseded key has changed the registry"


run_scenario(run_test)
