#!/usr/bin/env python3
# node-4 is revoked while only node-0 and node-1 run, and again, as the error says, with node-2. Later only node-2 to node-4 are started,
# and an older backup of admin/ rotates the authority key. Expected: the first command fails, and the key of node-4 stays revoked.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    key_arguments, backup, current = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", f"{work_directory}/current"
    mesh.run_command("authority", "enroll", *key_arguments)
    for copy in (backup, current):
        replace_tree(f"{mesh.directory}/admin", f"{copy}/admin")
    mesh.stop_nodes([2, 3, 4], signal.SIGTERM)
    revoke_without_quorum(current, 4)
    mesh.start_nodes([2])
    run_in_directory(current, "identity", "revoke", "node-4", "--force", "--yes")
    mesh.stop_nodes([0, 1, 2], signal.SIGTERM)
    mesh.start_nodes([2, 3, 4])
    wait_for_answers(mesh, [2, 3])
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s"]
    if "nodes of group 0 answer" not in run_verbose(backup, *rotation).stderr:
        return "the rotation has counted the revoked node in its majority"
    mesh.start_nodes([1])
    wait_for_answers(mesh, [1])
    run_verbose(backup, *rotation)
    mesh.stop_nodes([1, 4], signal.SIGTERM)
    for node in (0, 1):
        shutil.copy(f"{backup}/admin/address-book.bin", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes([0, 1, 4])
    if mesh.wait_until_ready([4], 20):
        return "node-4 is a ready owner again with its revoked key"


run_scenario(run_test)
