#!/usr/bin/env python3
# A backup of admin/ is from before group 1, which runs but is not activated. node-4 is revoked while group 0 is stopped, so all of group 1 and client/ have the revocation.
# Group 1 stops, group 0 starts, and the backup rotates the key. Expected (docs/operations.md): "While a node is silent, the rotation asks to keep the revocations of client/".
# CONTROL=1 takes the backup after `topology add`.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, backup, operator = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/backup", f"{work_directory}/operator"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(range(5, 10))
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    for name in ("admin", "client"):
        replace_tree(f"{mesh.directory}/{name}", f"{operator}/{name}")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    revoke_without_quorum(operator, 4)
    require_condition(lambda: all("node-4" in str(mesh.get_status(node).get("keyRevocations")) for node in range(5, 10)), "the revocation in group 1")
    mesh.stop_nodes(range(5, 10), signal.SIGTERM)
    replace_tree(f"{backup}/admin", f"{operator}/admin")
    print("client/ before:", read_revoked_nodes(f"{operator}/client"))
    mesh.start_nodes(NODES)
    print("group 0 ready:", mesh.wait_until_ready(NODES, 8))
    result = run_verbose(operator, "authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", "node-4", "--yes", "--timeout", "3s")
    print("client/ after:", read_revoked_nodes(f"{operator}/client"))
    time.sleep(3)
    describe_nodes(mesh, NODES)
    if result.returncode == 0 and mesh.get_status(4).get("ready"):
        return "the revoked key of node-4 is active again"


run_scenario(run_test)
