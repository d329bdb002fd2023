#!/usr/bin/env python3
# After a power loss, four of a group's five nodes start again, with intact disks.
# Expected: that majority decides. CONTROL=1 starts all five.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES)
    mesh.start_nodes(NODES if IS_CONTROL else NODES[:4])
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "first", signers), 10)
    if response.get("verdict") != ACCEPT:
        return f"four intact nodes hold for 10 s; node-0 waits for {mesh.get_status(0)['waitingFor']}"


run_scenario(run_test)
