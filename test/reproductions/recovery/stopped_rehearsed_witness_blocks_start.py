#!/usr/bin/env python3
# In a restart of two groups, witness node-7 has the data/ of a rehearsed restore. The operator stops that node.
# Expected: group 0, with five intact disks and four intact witnesses, starts (DUR-02). CONTROL=1 never starts node-7.
from open.scenario_support import *

ALL_NODES = range(10)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 10)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    shutil.copytree(real_directory, backup_directory)
    mesh.directory = backup_directory
    mesh.start_with_resume(ALL_NODES)
    mesh.run_command("restore", "--all")
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    mesh.directory = real_directory
    mesh.start_until_ready(ALL_NODES)
    mesh.register_committee("eur", 2, signers)
    wait_for_registry(mesh, ALL_NODES)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    mesh.replace_data(7, f"{backup_directory}/nodes/node-7/data")
    mesh.start_nodes([0, 1, 2, 3] + ([] if IS_CONTROL else [7]))
    time.sleep(3)
    mesh.stop_nodes([7])
    mesh.start_nodes([4, 5, 6, 8, 9])
    if not mesh.wait_until_ready(NODES, 30):
        return f"30 s after node-7 stopped, node-0 waits for {mesh.get_status(0).get('waitingFor')}"


run_scenario(run_test)
