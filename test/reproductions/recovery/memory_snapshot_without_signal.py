#!/usr/bin/env python3
# One verifier of six returns to a snapshot of its memory and disks that is under 2 s old, so that its clocks reveal nothing,
# as in a machine whose clocks are reverted too. Uses ptrace (x86-64). A slow run exceeds the 2 s, and passes.
# Expected: no second digest is accepted. CONTROL=1 reverts it after 3 s.
from leads.process_snapshot import restore_process, save_process, stop_threads
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6, use_proxy=True), create_signers("eur")
    mesh.start_until_ready(range(6))
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, range(6))
    for round_number in range(1000, 1030):
        accept_first_digest(mesh, signers, round_number, node=round_number % 6)
    mesh.isolate_nodes([4, 5])
    time.sleep(2)
    process_id = mesh.processes[2].pid
    snapshot = save_process(mesh, 2, includes_anchor=not mesh.is_declared)
    accept_first_digest(mesh, signers)
    time.sleep(3 if IS_CONTROL else 0)
    thread_ids = stop_threads(process_id)
    mesh.isolate_nodes([0, 1])
    restore_process(process_id, thread_ids, snapshot)
    require_condition(lambda: "bootId" in mesh.get_status(2), "node-2 after the revert")
    return check_second_digest(mesh, signers, node=4)


run_with_both_anchor_settings(run_test)
