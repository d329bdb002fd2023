#!/usr/bin/env python3
# A stolen copy of admin/ adds a group. The owner revokes an identity, and then rotates the authority key with --discard-address-book.
# Expected: the thief's group is dropped. CONTROL=1 omits the revocation.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    recovery_key_path = f"{work_directory}/recovery.pem"
    mesh.run_command("authority", "enroll", "--recovery-key", recovery_key_path)
    mesh.run_command("identity", "issue", "bank-7/payments", "--output", f"{work_directory}/bank-7")
    for name in ("admin", "client"):
        replace_tree(f"{mesh.directory}/{name}", f"{work_directory}/stolen/{name}")
    run_in_directory(f"{work_directory}/stolen", "topology", "add", "--nodes", 5)
    if not IS_CONTROL:
        mesh.run_command("identity", "revoke", "bank-7/payments")
    mesh.run_command("authority", "rotate", "--recovery-key", recovery_key_path, "--discard-address-book", "--yes")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.start_until_ready(NODES)
    if "node-5" in mesh.run_command("topology", "--json").stdout:
        return "the thief's group is still in the address book"


run_scenario(run_test)
