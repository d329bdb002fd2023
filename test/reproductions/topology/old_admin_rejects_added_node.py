#!/usr/bin/env python3
"""An admin/ from before `topology add` calls the added nodes nonexistent, although every running node has the newer address book."""
from open.scenario_support import *


def scenario(work_directory):
    mesh, _ = start_mesh(work_directory)
    backup = f"{work_directory}/backup"
    shutil.copytree(f"{mesh.directory}/admin", f"{backup}/admin")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(range(5, 10))
    mesh.run_command("topology", "activate")
    if IS_CONTROL:
        replace_tree(f"{mesh.directory}/admin", f"{backup}/admin")
    if "node-9" not in run_in_directory(backup, "status").stdout:
        raise RuntimeError("setup: status does not list the added group")
    errors = []
    for arguments in ("status", "--safe-to-stop", "node-7"), ("restore", "--group", 1, "--dry-run", "--confirm-stopped", "node-7"), ("identity", "revoke", "node-7", "--force", "--adopt", "node-5,node-6,node-7,node-8,node-9"), ("topology", "replace", "node-7"):
        if arguments[0] == "topology":
            mesh.stop_nodes([7])
        try:
            run_in_directory(backup, *arguments)
        except RuntimeError as error:
            errors.append(str(error).strip())
    return "; ".join(errors)


run_scenario(scenario)
