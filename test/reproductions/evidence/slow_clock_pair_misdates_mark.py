#!/usr/bin/env python3
# node-4 is down. node-0 and node-1 restart with clocks two hours behind the other three, and a release is accepted.
# Expected: they date their marks by the others' clocks (docs/registry.md, Retention). CONTROL=1 leaves node-4 running.
from capacity.process_clock import set_clock_offset
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    if not IS_CONTROL:
        mesh.stop_nodes([4], signal.SIGTERM)
    for node in (0, 1):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.start_until_ready([node])
        set_clock_offset(mesh.processes[node], -7200)
        time.sleep(1.5)
    time.sleep(4)
    accept_first_digest(mesh, signers)
    age_seconds = time.time() - int(mesh.call_method(2, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1})["marks"][0]["unixTimeMs"]) / 1000
    if age_seconds > 60:
        return f"the mark of a new acceptance is {age_seconds:.0f} s old"


run_scenario(run_test)
