#!/usr/bin/env python3
"""Trigger: a committee uses epochs 1 to 6 in turn, and goes idle. One owner is then paused for 63 s.
Expected: the pause only delays the prune, and keeps at most one more epoch: at least 4 of the 5 superseded epochs are pruned.
CONTROL=1 omits the pause.
"""
from open.scenario_support import *

PAUSE_SECONDS, AGE_SECONDS = 63, 3


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    for epoch in range(2, 7):
        mesh.register_committee("eur", epoch, signers)
    for epoch in range(1, 7):
        accept_first_digest(mesh, signers, epoch=epoch)
        time.sleep(0.5)
    if not IS_CONTROL:
        mesh.processes[4].send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        mesh.processes[4].send_signal(signal.SIGCONT)
        require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    time.sleep(4 * AGE_SECONDS)
    result = json.loads(mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s", "--json").stdout)
    if len(result["epochs"]) < 4:
        return f"retention prunes {len(result['epochs'])} epochs, and reports {len(result['inUseEpochs'])} as in use"


run_scenario(run_test)
