#!/usr/bin/env python3
"""`backup verify` and `backup import` do not pass while the mesh admits a node key that the backup has as revoked.
node-5 is revoked. The machines and admin/ return to earlier images, and are restored while the backup is not at hand.
Another node is replaced, and the backup continues. The operator then checks and imports the backup, and runs the command that it names.
CONTROL=1 replaces no node.
"""
from late_import_support import *

NODES = range(6)


def run_late_import(work_directory):
    mesh, backup = Mesh(f"{work_directory}/mesh", 6, 6, is_declared=False), f"{work_directory}/backup"
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, create_signers("bank"))
    save_image(mesh, NODES)
    mesh.run_command("identity", "revoke", "node-5", "--force")
    mesh.run_command("backup", "create", backup)

    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")
    apply_successors(mesh)
    if not IS_CONTROL:
        mesh.stop_nodes([4])
        mesh.run_command("topology", "replace", "node-4", "--host", "127.0.0.1", "--yes")
        mesh.start_until_ready([4])
    run_printed_command(mesh, "backup", "create", backup)  # A follower writes this warning once, to its own log.

    results = [run_printed_command(mesh, "backup", "verify", backup), import_backup(mesh, backup)]
    if "qcmesh topology activate" in results[1].stdout:
        mesh.run_command("topology", "activate")
    if any(result.returncode != 0 or "node-5" in result.stdout + result.stderr for result in results):
        return None  # The operator knows.
    if not wait_until(lambda: 5 in mesh.get_exit_statuses(), 10) and mesh.get_status(5).get("ready"):
        return "expected the revocation of node-5 to return or to be reported, but node-5 is ready with its revoked key, and both commands exit 0 without naming it"


run_scenario(run_late_import)
