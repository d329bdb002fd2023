#!/usr/bin/env python3
# Group 0's machines return to images from before `topology add`, and start while the added witnesses are stopped.
# Expected: the group holds until a restore, and accepts no second digest. CONTROL=1 takes the images after `topology activate`.
from open.scenario_support import *

WITNESSES = range(5, 10)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(WITNESSES)
    mesh.run_command("topology", "activate")
    if IS_CONTROL:
        save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    time.sleep(2)  # eight report intervals
    mesh.stop_nodes(WITNESSES, signal.SIGTERM)
    restart_from_machines(mesh, NODES, "image")
    return check_hold_and_restore(mesh, signers)


run_with_both_anchor_settings(run_test)
