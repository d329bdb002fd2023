#!/usr/bin/env python3
# Group 0 accepts a release while its witnesses are stopped. They return, and its machines are rolled back.
# Expected: the group holds until a restore, and accepts no second digest. CONTROL=1 leaves the witnesses running.
from open.scenario_support import *

WITNESSES = range(5, 10)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 10)
    round_number = mesh.find_round("eur", 1, 0)
    stopped_nodes = [] if IS_CONTROL else WITNESSES
    mesh.stop_nodes(stopped_nodes, signal.SIGTERM)
    for node in NODES:
        mesh.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        save_machines(mesh, [node], "image")
        mesh.processes[node].send_signal(signal.SIGCONT)
    accept_first_digest(mesh, signers, round_number)
    time.sleep(2)  # eight report intervals
    restart_from_machines(mesh, NODES, "image")
    mesh.start_nodes(stopped_nodes)
    return check_hold_and_restore(mesh, signers, round_number)


run_with_both_anchor_settings(run_test)
