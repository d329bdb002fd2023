#!/usr/bin/env python3
"""Trigger: all owners' clocks are 10 minutes behind while epochs 1 and 2 have their releases, and are then corrected (x86-64).
Expected: `registry prune --older-than 300s` keeps epoch 1, which was superseded seconds ago, also after a restart of all owners.
CONTROL=1 leaves the clocks correct.
"""
from capacity.process_clock import set_clock_offset
from open.scenario_support import *


def set_all_clocks(mesh, offset_seconds):
    for node in NODES:
        set_clock_offset(mesh.processes[node], offset_seconds)
        time.sleep(1.5)  # A forward step starts a recovery, and the peers sample the clock.
        require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.register_committee("eur", 2, signers)
    set_all_clocks(mesh, 0 if IS_CONTROL else -600)
    for epoch in (1, 2):
        accept_first_digest(mesh, signers, epoch=epoch)
    set_all_clocks(mesh, 0)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.start_until_ready(NODES)
    print(mesh.run_command("registry", "prune", "--older-than", "300s").stdout)
    response = mesh.decide_certificate(4, sign_certificate("eur", 1, 1, "first", signers[:7]))
    if response.get("verdict") != ACCEPT:
        return f"a release that was accepted seconds ago gets {describe_response(response)}"


run_scenario(run_test)
