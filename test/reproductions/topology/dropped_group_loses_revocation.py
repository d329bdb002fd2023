#!/usr/bin/env python3
# The operator adds group 1 and, before its activation, revokes node-9. A backup of admin/ from before the addition rotates with --discard-address-book, and later adds a group.
# The dropped group's nodes do not run meanwhile. Expected (SEC-08, docs/operations.md): the rotation "keeps the old key revoked". CONTROL=1 takes the backup after `topology add`.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    save_machines(mesh, [9], "stolen")
    mesh.run_command("identity", "revoke", "node-9", "--force", "--yes", "--timeout", "3s")
    if run_verbose(backup, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s").returncode:
        raise RuntimeError("setup: the rotation failed")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.start_until_ready(NODES)
    if not IS_CONTROL:
        run_in_directory(backup, "topology", "add", "--nodes", 5)
        for node in range(5, 9):
            replace_tree(f"{backup}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    roll_back_machines(mesh, [9], "stolen")
    mesh.start_nodes(range(5, 10))
    is_ready = mesh.wait_until_ready([9], 10)
    describe_nodes(mesh, range(10))
    if is_ready:
        run_verbose(backup, "topology", "activate", "--timeout", "5s")
        return "the revoked key of node-9 is an active owner"


run_scenario(run_test)
