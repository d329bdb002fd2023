#!/usr/bin/env python3
# Epochs 1 and 2 had their releases seconds ago. Then the clocks of three of the five owners step 100 days ahead (x86-64).
# Expected: `registry prune --older-than 90d` keeps epoch 1, because the lowest age in a group counts. CONTROL=1 steps two clocks.
from capacity.process_clock import set_clock_offset
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.register_committee("eur", 2, signers)
    for epoch in (1, 2):
        accept_first_digest(mesh, signers, epoch=epoch)
        time.sleep(3)
    for node in range(2 if IS_CONTROL else 3):
        set_clock_offset(mesh.processes[node], 100 * 86400)
        time.sleep(1.5)  # A forward step starts a recovery.
        require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    time.sleep(3)
    result = mesh.run_command("registry", "prune", "--older-than", "90d")
    print(result.stdout, result.stderr)
    response = mesh.decide_certificate(4, sign_certificate("eur", 1, 1, "first", signers[:7]))
    if response.get("verdict") != ACCEPT:
        return f"a release that was accepted seconds ago gets {describe_response(response)}"


run_scenario(run_test)
