#!/usr/bin/env python3
# A second copy of admin/ adds group 1. The operator's copy adopts it in a replacement, revokes node-9, rotates with --discard-address-book, and later adds a group.
# Expected (SEC-08): the key that this very admin/ has revoked stays revoked.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, other = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/other"
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{other}/admin")
    run_in_directory(other, "topology", "add", "--nodes", 5)
    mesh.stop_nodes([4], signal.SIGTERM)
    mesh.run_command("topology", "replace", "node-4", "--adopt", format_nodes(range(5, 10)))
    mesh.start_until_ready([4])
    mesh.run_command("identity", "revoke", "node-9", "--force", "--yes", "--timeout", "3s")
    print("client/ before:", read_revoked_nodes(f"{mesh.directory}/client"))
    if run_verbose(mesh.directory, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s").returncode:
        raise RuntimeError("setup: the rotation failed")
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.start_until_ready(NODES)
    run_verbose(mesh.directory, "topology", "add", "--nodes", 5)
    print("client/ after:", read_revoked_nodes(f"{mesh.directory}/client"))
    mesh.load_endpoints()
    if not os.path.exists(f"{mesh.directory}/nodes/node-5"):  # The rotation has kept group 1.
        for node in range(5, 9):
            replace_tree(f"{other}/nodes/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    replace_tree(f"{other}/nodes/node-9", f"{mesh.directory}/nodes/node-9")
    mesh.start_nodes(range(5, 10))
    is_ready = mesh.wait_until_ready([9], 10)
    describe_nodes(mesh, range(10))
    if is_ready:
        run_verbose(mesh.directory, "topology", "activate", "--timeout", "5s")
        return "the revoked key of node-9 is an active owner"


run_scenario(run_test)
