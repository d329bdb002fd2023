#!/usr/bin/env python3
"""Trigger: all owners' clocks are 70 s ahead during a trial release in epoch 2, and are corrected (x86-64). The committee then continues in epoch 1, and goes idle.
Expected: retention keeps epoch 1, which the committee used last.
CONTROL=1 leaves the clocks correct.
"""
from capacity.process_clock import set_clock_offset
from open.scenario_support import *

OFFSET_SECONDS, AGE_SECONDS = 70, 3


def set_all_clocks(mesh, offset_seconds):
    for node in NODES:
        set_clock_offset(mesh.processes[node], offset_seconds)
        time.sleep(1.5)  # A forward step starts a recovery, and the peers sample the clock.
        require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.register_committee("eur", 2, signers)
    set_all_clocks(mesh, 0 if IS_CONTROL else OFFSET_SECONDS)
    accept_first_digest(mesh, signers, epoch=2)
    prune_time = time.monotonic() + OFFSET_SECONDS + AGE_SECONDS + 3
    set_all_clocks(mesh, 0)
    accept_first_digest(mesh, signers, epoch=1)
    time.sleep(max(prune_time - time.monotonic(), AGE_SECONDS + 1))
    print(mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s").stdout)
    response = mesh.decide_certificate(4, sign_certificate("eur", 1, 2, "next", signers[:7]))
    if response.get("verdict") != ACCEPT:
        return f"the epoch that the committee used last gets {describe_response(response)}"


run_scenario(run_test)
