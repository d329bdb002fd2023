#!/usr/bin/env python3
# A backup of admin/ is from before group 1, whose node-9 was replaced since. node-5 to node-7 are down, so the rotation asks to start them or for a list.
# The operator passes the list of docs/operations.md, the nodes "whose newest key was neither stolen nor revoked". Meanwhile node-5 has started again.
# Expected: "Their replaced keys stay revoked", or at least a question. CONTROL=1 leaves node-5 down.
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
    mesh.stop_nodes([9], signal.SIGTERM)
    save_machines(mesh, [9], "stolen")
    mesh.run_command("topology", "replace", "node-9", "--yes")
    mesh.start_until_ready([9])
    stopped = [5, 6, 7]
    mesh.stop_nodes(stopped, signal.SIGTERM)
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", format_nodes(range(5, 10)), "--yes", "--timeout", "3s"]
    if (result := run_verbose(backup, *rotation)).returncode:
        if not IS_CONTROL:
            mesh.start_nodes([stopped.pop(0)])
            wait_for_answers(mesh, [5])
        if (result := run_verbose(backup, *rotation, "--reinstate", format_nodes(range(5, 10)))).returncode:
            raise RuntimeError("setup: the rotation failed")
    print("the output names node-9:", "node-9" in result.stdout + result.stderr)
    copy_book(mesh, backup, stopped)
    mesh.start_until_ready(stopped)
    mesh.stop_nodes([9], signal.SIGTERM)
    roll_back_machines(mesh, [9], "stolen")
    mesh.start_nodes([9])
    if mesh.wait_until_ready([9], 10):
        return "the replaced machine of node-9 is an active owner again"


run_scenario(run_test)
