#!/usr/bin/env python3
# Group 0 stores a quarantine, and dies before it has copied the proofs to received-updates/. A read-only mount prolongs that interval.
# Every data/ is then rolled back, and `restore --all` follows. Needs root.
# Expected: the quarantined signers do not count in the next epoch. CONTROL=1 omits the mount.
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    blocked_paths = [] if IS_CONTROL else glob.glob(f"{mesh.directory}/nodes/*/received-updates")
    for path in blocked_paths:
        subprocess.run(["mount", "--bind", "--read-only", path, path], check=True)
    quarantine_signers(mesh, signers)
    time.sleep(2)  # the copy
    mesh.stop_nodes(NODES)
    for path in blocked_paths:
        subprocess.run(["umount", path], check=True)
    for node in NODES:
        mesh.replace_data(node, f"{mesh.directory}/image/node-{node}/data")
    mesh.start_nodes(NODES)
    require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), "group 0 to need a restore")
    mesh.run_command("restore", "--all")
    return check_quarantine(mesh, signers)


run_scenario(run_test)
