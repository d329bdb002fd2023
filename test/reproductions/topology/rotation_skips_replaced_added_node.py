#!/usr/bin/env python3
# A backup of admin/ is from before group 1. node-9 is replaced. Later its new key is revoked while group 0 is down, so all other nodes of group 1 have that revocation.
# The command fails, and is repeated with group 0 after group 1 has stopped. The backup rotates with a --reinstate list that omits node-9.
# Expected: that key stays revoked. CONTROL=1 omits the earlier replacement.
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
    if not IS_CONTROL:
        mesh.stop_nodes([9], signal.SIGTERM)
        mesh.run_command("topology", "replace", "node-9", "--yes")
        mesh.start_until_ready([9])
    operator = f"{work_directory}/operator"
    replace_tree(f"{mesh.directory}/admin", f"{operator}/admin")
    mesh.stop_nodes([*NODES, 9], signal.SIGTERM)
    revoke_without_quorum(operator, 9)
    for node in range(5, 9):
        if not any(entry["nodeId"] == "node-9" and entry["awaitsReplacement"] for entry in mesh.get_status(node)["keyRevocations"]):
            raise RuntimeError(f"setup: node-{node} lacks the revocation of node-9")
    mesh.stop_nodes(range(5, 9), signal.SIGTERM)
    mesh.start_nodes(NODES)
    run_in_directory(operator, "identity", "revoke", "node-9", "--force", "--yes")
    result = run_verbose(backup, "authority", "rotate", *key_arguments, "--discard-address-book", "--yes", "--timeout", "3s", "--reinstate", format_nodes(range(9)))
    print(result.stderr[:600])
    if "generation 2" not in result.stdout + result.stderr:
        raise RuntimeError("setup: expected a rotation to generation 2")
    copy_book(mesh, backup, range(5, 9))
    mesh.start_nodes(range(5, 10))
    mesh.wait_until_ready(range(10), 15)
    describe_nodes(mesh, range(10))
    if mesh.get_status(9).get("ready"):
        return "the revoked key of node-9 is active again, although --reinstate omits node-9"


run_scenario(run_test)
