#!/usr/bin/env python3
"""Every data/ is rolled back, and every anchor is truncated to 0 bytes; its marker stays. Expected (docs/rollbacks.md: a damaged anchor
takes the value of its marker): the group holds. CONTROL=1 truncates to 1 byte."""
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "backup")
    mesh.start_until_ready(NODES)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, "backup")
    for node in NODES:
        os.truncate(f"{mesh.directory}/nodes/node-{node}/anchor.bin", 1 if IS_CONTROL else 0)
    mesh.start_nodes(NODES)
    violation = check_second_digest(mesh, signers)
    print([mesh.get_status(node).get("knownStale") for node in NODES], mesh.get_exit_statuses())
    return violation


run_scenario(run_test)
