#!/usr/bin/env python3
# node-4 is revoked while group 1 is down. Later group 1 runs and group 0 does not, and a backup of admin/ from before the revocation rotates the authority key.
# Expected: the key of node-4 stays revoked, or the command asks. CONTROL=1 keeps group 1 running during the revocation.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory, 10)
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    replace_tree(f"{mesh.directory}/client", f"{backup}/client")
    mesh.stop_nodes([4] if IS_CONTROL else range(4, 10))
    shutil.copytree(backup, f"{work_directory}/current")  # It has no nodes/, as those are on their hosts.
    subprocess.run([QCMESH, "identity", "revoke", "node-4", "--force", "--directory", f"{work_directory}/current"], check=True, capture_output=True)
    time.sleep(1)
    mesh.stop_nodes(range(10))
    mesh.start_nodes(range(5, 10))
    require_condition(lambda: all("nodeId" in mesh.get_status(node) for node in range(5, 10)), "group 1")
    result = subprocess.run([QCMESH, "authority", "rotate", *key_arguments, "--timeout", "3s", "--directory", backup], text=True, capture_output=True)
    print(result.returncode, result.stdout, result.stderr[-700:])
    for node in NODES:
        if f"node-{node} has not confirmed generation" in result.stderr:  # The warning says to copy the file.
            shutil.copy(f"{backup}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(NODES)
    if mesh.wait_until_ready([4], 20):
        return "node-4 is a ready owner again with its revoked key"


run_scenario(run_test)
