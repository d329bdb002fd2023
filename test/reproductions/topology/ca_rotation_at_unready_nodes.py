#!/usr/bin/env python3
# All nodes run but wait for a restore. Expected: the CA rotation of docs/operations.md completes (c837bd2). CONTROL=1 keeps the disks.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES)
    for node in NODES:
        if not IS_CONTROL:
            mesh.replace_data(node, None)
    mesh.start_nodes(NODES)
    wait_for_answers(mesh, NODES)
    for command in (("ca", "add"), ("ca", "activate"), ("identity", "renew"), ("identity", "renew", f"{mesh.directory}/client"), ("ca", "retire", "--yes")):
        if run_verbose(mesh.directory, *command).returncode:
            return f"{command} failed"
        for node in NODES:
            shutil.copy(f"{mesh.directory}/admin/ca.pem", f"{mesh.directory}/nodes/node-{node}")
        time.sleep(1.5)


run_scenario(run_test)
