#!/usr/bin/env python3
# A backup of admin/ is from before group 1, of which three nodes were replaced since. Group 1 has no running majority.
# The backup rotates without a list, then with that of docs/operations.md, and then with that of the error message.
# Expected (docs/operations.md): the rotation "keeps the old key revoked". CONTROL=1 keeps group 1 running.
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
    rotation = ["authority", "rotate", *key_arguments, "--discard-address-book", "--adopt", format_nodes(range(5, 10)), "--yes", "--timeout", "3s"]
    for node in (7, 8, 9):
        mesh.stop_nodes([node], signal.SIGTERM)
        save_machines(mesh, [node], "stolen")
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        mesh.start_until_ready([node])
    stopped = [] if IS_CONTROL else [5, 6, 7]
    mesh.stop_nodes(stopped, signal.SIGTERM)
    for options in ([], ["--reinstate", format_nodes([5, 6])], ["--reinstate", format_nodes(range(5, 10))]):
        if run_verbose(backup, *rotation, *options).returncode == 0:
            break
    else:
        raise RuntimeError("setup: no rotation succeeded")
    copy_book(mesh, backup, stopped)
    mesh.start_until_ready(stopped)
    mesh.stop_nodes([9], signal.SIGTERM)
    roll_back_machines(mesh, [9], "stolen")
    mesh.start_nodes([9])
    is_ready = mesh.wait_until_ready([9], 15)
    describe_nodes(mesh, range(10))
    if is_ready:
        return "the replaced machine of node-9 is an active owner again"


run_scenario(run_test)
