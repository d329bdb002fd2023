#!/usr/bin/env python3
# A backup of admin/ is from before group 1. Three keys of group 1 are stolen and revoked, and every other node and client/ have the revocations.
# The backup then rotates the authority key, with each --reinstate list in turn until one succeeds. The last list is that of docs/operations.md.
# Expected: a rotation succeeds, and the three keys stay revoked. CONTROL=1 revokes only two keys.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, operator = ["--recovery-key", f"{work_directory}/recovery.pem"], f"{work_directory}/operator"
    stolen = [8, 9] if IS_CONTROL else [7, 8, 9]
    healthy = [node for node in range(10) if node not in stolen]
    mesh.run_command("authority", "enroll", *key_arguments)
    replace_tree(f"{mesh.directory}/admin", f"{operator}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    mesh.stop_nodes(stolen, signal.SIGTERM)
    save_machines(mesh, stolen, "stolen")
    for node in stolen:
        mesh.run_command("identity", "revoke", f"node-{node}", "--force", "--yes", "--timeout", "3s")
    replace_tree(f"{mesh.directory}/client", f"{operator}/client")
    os.remove(f"{operator}/admin/authority-key.pem")
    print("client/ before:", read_revoked_nodes(f"{operator}/client"))
    for options in ([], ["--reinstate", format_nodes(healthy)], ["--reinstate", format_nodes(range(10))]):
        if run_verbose(operator, "authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", format_nodes(range(5, 10)), "--yes", "--timeout", "3s", *options).returncode == 0:
            break
    else:
        return "no rotation succeeded"
    print("client/ after:", read_revoked_nodes(f"{operator}/client"))
    roll_back_machines(mesh, stolen, "stolen")
    mesh.start_nodes(stolen)
    mesh.wait_until_ready(stolen, 10)
    describe_nodes(mesh, range(10))
    if active := [node for node in stolen if mesh.get_status(node).get("ready")]:
        return f"the only rotation that succeeded made the revoked keys of {format_nodes(active)} active again"


run_scenario(run_test)
