#!/usr/bin/env python3
"""`backup verify` exits 0 once the operator has run the commands that it names.

Group 1 is retired. The machines and admin/ return to earlier images, and are restored, so the mesh continues with group 1.
`backup verify` reports keys that are valid again, and the operator runs `topology replace` for each.
CONTROL=1 revokes node-6 instead of retiring its group.
"""
from late_import_support import *

NODES = range(12)


def run_test(work_directory):
    mesh, backup = Mesh(f"{work_directory}/mesh", 12, 6, is_declared=False), f"{work_directory}/backup"
    mesh.start_until_ready(NODES)
    save_image(mesh, NODES)
    mesh.run_command("topology", "drain", 1, "--yes")
    mesh.run_command(*(["identity", "revoke", "node-6", "--force"] if IS_CONTROL else ["topology", "retire", 1]))
    mesh.run_command("backup", "create", backup)
    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")
    mesh.run_command("backup", "create", backup)
    if run_printed_command(mesh, "backup", "verify", backup).returncode == 0:
        return None
    for node in range(6, 12):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}")
        mesh.start_until_ready([node])
    mesh.run_command("backup", "create", backup)
    if (result := run_printed_command(mesh, "backup", "verify", backup)).returncode != 0:
        return f"expected exit status 0 of `backup verify` after the replacement of every node that it names, got {result.returncode}"


run_scenario(run_test)
