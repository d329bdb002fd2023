#!/usr/bin/env python3
# Every machine returns to an image from before an acceptance.
# Expected: the group holds until a restore, and accepts no second digest.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    restart_from_machines(mesh, NODES, "image")
    return check_hold_and_restore(mesh, signers)


run_with_both_anchor_settings(run_test)
