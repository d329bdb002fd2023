#!/usr/bin/env python3
# A backup of admin/ is from before group 1. node-4 is revoked while group 0 is down, so all five nodes of group 1 have that revocation. The command fails,
# and is repeated with group 0. Group 1 stops, and the backup rotates with a --reinstate list of every node but node-4.
# Expected: the key of node-4 stays revoked. CONTROL=1 takes the backup after the addition.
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
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s"]
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    operator = f"{work_directory}/operator"
    replace_tree(f"{mesh.directory}/admin", f"{operator}/admin")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    revoke_without_quorum(operator, 4)
    for node in range(5, 10):
        if not any(entry["nodeId"] == "node-4" for entry in mesh.get_status(node)["keyRevocations"]):
            raise RuntimeError(f"setup: node-{node} lacks the revocation of node-4")
    mesh.stop_nodes(range(5, 10), signal.SIGTERM)
    mesh.start_nodes(range(4))
    run_in_directory(operator, "identity", "revoke", "node-4", "--force", "--yes")
    result = run_verbose(backup, *rotation, "--reinstate", format_nodes(node for node in range(10) if node != 4))
    print(result.stderr[:600])
    if "generation 2" not in result.stdout + result.stderr:
        raise RuntimeError("setup: expected a rotation to generation 2")
    copy_book(mesh, backup, range(5, 10))
    mesh.start_nodes(range(4, 10))
    is_ready = mesh.wait_until_ready([4], 15)
    describe_nodes(mesh, range(10))
    if is_ready:
        return "the revoked key of node-4 is an active owner again, although --reinstate omits node-4"


run_scenario(run_test)
