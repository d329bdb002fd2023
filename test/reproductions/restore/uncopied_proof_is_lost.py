#!/usr/bin/env python3
# Group 0 detects an equivocation while a read-only mount delays its writes to received-updates/. It dies once it reports the proofs as stored.
# If it withholds that report for 5 s, the mount ends first. Every data/ is then rolled back, and `restore --all` follows. Needs root.
# Expected: the quarantined signers do not count in the next epoch. CONTROL=1 omits the mount.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    blocked_paths = [] if IS_CONTROL else [f"{mesh.get_anchor_directory(node)}/received-updates" for node in NODES]
    for path in blocked_paths:
        subprocess.run(["mount", "--bind", "--read-only", path, path], check=True)
    accept_first_digest(mesh, signers)
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)

    def is_stored():
        return any(int(mesh.get_status(node).get("storedEvidenceCount", 0)) == 3 for node in NODES)

    if was_stored := wait_until(is_stored, 5):
        time.sleep(2)  # the copy
        mesh.stop_nodes(NODES)
    for path in blocked_paths:
        subprocess.run(["umount", "--lazy", path], check=True)
    if not was_stored:
        require_condition(is_stored, "stored evidence")
        mesh.stop_nodes(NODES)
    for node in NODES:
        mesh.replace_data(node, f"{mesh.directory}/image/node-{node}/data")
    mesh.start_nodes(NODES)
    require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), "group 0 to need a restore")
    mesh.run_command("restore", "--all")
    return check_quarantine(mesh, signers)


run_scenario(run_test)
