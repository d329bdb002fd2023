#!/usr/bin/env python3
"""The disaster steps restore a mesh that has continued without a group, also if its address book has not changed since.
After `topology add`, the machines and admin/ return to earlier images, and are restored while the backup is not at hand.
The mesh goes on with one group, and the backup continues. Later all disks are lost, and the disaster steps run with the current admin/.
CONTROL=1 adds no group before the rollback.
"""
from late_import_support import *

NODES = range(6)


def run_disaster(work_directory):
    mesh, backup = Mesh(f"{work_directory}/mesh", 6, 6, is_declared=False), f"{work_directory}/backup"
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, create_signers("bank"))
    save_image(mesh, NODES)
    mesh.apply_registry([{"lineage": {"id": "bank/hsm"}}])
    if not IS_CONTROL:
        mesh.run_command("topology", "add", "--nodes", 6)
        mesh.start_nodes(range(6, 12))
        mesh.run_command("topology", "activate")
    mesh.run_command("backup", "create", backup)

    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")
    apply_successors(mesh)
    mesh.run_command("backup", "create", backup)

    mesh.stop_nodes(NODES)
    for node in NODES:
        shutil.rmtree(mesh.get_data_directory(node))
        shutil.rmtree(mesh.get_anchor_directory(node))
    import_backup(mesh, backup)
    mesh.start_nodes(NODES)
    mesh.wait_until_held(NODES)
    result = mesh.run_command("restore", "--all", "--timeout", "15s", must_succeed=False)
    if result.returncode != 0:
        return f"expected a restore of the one group, but it exits {result.returncode}: {result.stderr.strip().splitlines()[-1]}"


run_scenario(run_disaster)
