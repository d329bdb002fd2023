#!/usr/bin/env python3
# Every machine returns to an image from before an acceptance, except for its declared anchor.
# Expected: no second digest is accepted.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    restart_from_machines(mesh, NODES, "image")
    return check_second_digest(mesh, signers)


run_scenario(run_test)
