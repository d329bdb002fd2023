#!/usr/bin/env python3
# Two nodes lose their peer links, and the operator at once asks whether a third may stop.
# Expected: `status --safe-to-stop` fails. CONTROL=1 asks after 15 s.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory, use_proxy=True)
    mesh.isolate_nodes([3, 4])
    time.sleep(15 if IS_CONTROL else 0)
    if mesh.run_command("status", "--safe-to-stop", "node-0", "--timeout", "5s", must_succeed=False).returncode == 0:
        return "node-0 may stop, although only three nodes reach each other"


run_scenario(run_test)
