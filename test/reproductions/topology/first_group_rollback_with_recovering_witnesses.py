#!/usr/bin/env python3
# The whole mesh stops. The added witnesses start again, and cannot recover without group 0, whose machines then start from images that predate `topology add`.
# Expected: group 0 holds. CONTROL=1 takes the images after `topology activate`.
from storage.anchor_support import *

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
    mesh.stop_nodes([*NODES, *WITNESSES], signal.SIGTERM)
    mesh.start_nodes(WITNESSES)
    wait_until(lambda: all("nodeId" in mesh.get_status(node) for node in WITNESSES), 30)
    restart_from_machines(mesh, NODES, "image")
    time.sleep(5)  # lets the witnesses reconnect
    return check_hold(mesh, signers, is_known_stale=mesh.is_declared)


run_with_both_anchor_settings(run_test)
