#!/usr/bin/env python3
# A backup of group 0 is test-booted in isolation, with the three witnesses that it needs. The real mesh starts three times and accepts a release.
# One of those witnesses then starts from that backup. Expected: group 0, whose five disks are intact, keeps deciding.
# CONTROL=1 boots all five witnesses in the test.
from open.scenario_support import *


def run_test(work_directory):
    (mesh, signers), nodes = start_mesh(work_directory, 10), range(10)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    shutil.copytree(real_directory, backup_directory)
    mesh.directory = backup_directory  # The real nodes are stopped, so the copy is isolated from them.
    mesh.start_nodes(range(5, 10 if IS_CONTROL else 8))
    mesh.start_with_resume(NODES)
    time.sleep(3)
    mesh.directory = real_directory
    for _ in range(3):
        mesh.stop_nodes(nodes, signal.SIGTERM)
        mesh.start_until_ready(nodes)
    accept_first_digest(mesh, signers)
    time.sleep(2)

    mesh.stop_nodes([5])
    mesh.replace_data(5, f"{backup_directory}/nodes/node-5/data")
    mesh.start_until_ready([5])
    needs_restore = lambda: any(mesh.get_status(node).get("needsRestore") for node in NODES)
    if not wait_until(needs_restore, 15):
        print("restarting group 0")
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_nodes(NODES)
    if wait_until(needs_restore, 10):
        time.sleep(1)
        print(mesh.run_command("status", must_succeed=False).stdout)
        mesh.stop_nodes(nodes, signal.SIGTERM)
        mesh.replace_data(5, None)
        mesh.start_nodes(nodes)
        print("needsRestore after emptying node-5 and restarting:", wait_until(needs_restore, 10))
        return "one witness's backup marked the five intact disks of group 0 as stale, and the group holds until a restore"


run_scenario(run_test)
