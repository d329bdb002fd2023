#!/usr/bin/env python3
"""Three of five nodes are paused, and a monitoring host that has only client/ runs `status --timeout 3s`.
Expected (docs/cli.md): the groups' health and exit status 1. CONTROL=1 uses --timeout 8s."""
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    shutil.copytree(f"{mesh.directory}/client", f"{work_directory}/monitor/client")
    for node in (2, 3, 4):
        mesh.processes[node].send_signal(signal.SIGSTOP)
    timeout = os.environ.get("TIMEOUT", "8s" if IS_CONTROL else "3s")
    result = subprocess.run([QCMESH, "status", "--timeout", timeout, "--directory", f"{work_directory}/monitor"], text=True, capture_output=True)
    print(result.stdout, result.stderr)
    if result.returncode != 1 or "node-2" not in result.stdout:
        return f"status exits with {result.returncode}, expected 1 and a report: {result.stderr.strip()}"


run_scenario(run_test)
