#!/usr/bin/env python3
# One verifier of five returns to a checkpoint of its memory and data/ that is under 2 s old, as a container does. Its declared
# anchor stays, and has the acceptance that only it and two nodes that are then cut off have stored. Uses ptrace (x86-64).
# Expected: no read omits that acceptance, and no second digest is accepted. A slow run exceeds the 2 s, and passes.
from leads.process_snapshot import restore_process, save_process, stop_threads
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    for round_number in range(1000, 1030):
        accept_first_digest(mesh, signers, round_number, node=round_number % 5)
    mesh.isolate_nodes([3, 4])
    time.sleep(2)
    process_id, start_time = mesh.processes[2].pid, time.monotonic()
    snapshot = save_process(mesh, 2, includes_anchor=not mesh.is_declared)
    accept_first_digest(mesh, signers)
    thread_ids = stop_threads(process_id)
    mesh.isolate_nodes([0, 1])
    restore_process(process_id, thread_ids, snapshot)
    print(f"the checkpoint is {time.monotonic() - start_time:.1f} s old")
    require_condition(lambda: "bootId" in mesh.get_status(2), "node-2 after the revert")
    for _ in range(3):
        record = mesh.call_method(4, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1})
        if "owners" in record and not record.get("possiblyAcceptedDigests"):
            return "GetRecord lists no digest for the accepted key"
    return check_second_digest(mesh, signers, node=4)


run_scenario(run_test)
