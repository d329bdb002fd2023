#!/usr/bin/env python3
# A restore from an older backup abandons a registry entry of a newer one, and a group is added. Group 0 later loses its disks, and gets that newer backup.
# Expected: each node sets its store aside once, and `restore` succeeds. CONTROL=1 gives the group the older backup.
from harness import *


def check_restore(work_directory):
    mesh, owners = Mesh(f"{work_directory}/mesh"), range(5)
    mesh.start_until_ready(owners)
    for committee, backup in (("eur", "older"), ("usd", "newer")):
        mesh.register_committee(committee, 1, create_signers(committee))
        time.sleep(0.5)
        mesh.create_snapshot(owners, backup)

    def start_from_backup(name):
        mesh.stop_nodes(owners)
        mesh.restore_snapshot(owners, name)
        mesh.start_nodes(owners)
        if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in owners), 30):
            raise RuntimeError("setup: group 0 does not wait for a restore")
    start_from_backup("older")
    mesh.run_command("restore", "--all")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.register_committee("gbp", 1, create_signers("gbp"))

    start_from_backup("older" if os.environ.get("CONTROL") == "1" else "newer")
    result = mesh.run_command("restore", "--group", 0, must_succeed=False)
    print("restore: exit status", result.returncode, result.stderr[-300:])
    counts = [len(glob.glob(f"{mesh.get_data_directory(node)}/set-aside-*")) for node in owners]
    if result.returncode != 0 or max(counts) > 1:
        return f"restore exited with status {result.returncode}, and the nodes have set {counts} stores aside; expected 0, and at most 1 each"


run_scenario(check_restore)
