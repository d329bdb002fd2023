#!/usr/bin/env python3
"""Trigger: `rehearse` is killed at each of five stages.
Expected: the same command completes the rehearsal.
CONTROL=1 omits the killed runs.
"""
import os, subprocess, time
from harness import QCMESH, Mesh, create_signers, run_scenario

IS_CONTROL = os.environ.get("CONTROL") == "1"


def rerun_rehearsal(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    mesh.register_committee("eur", 1, create_signers("bank"))
    mesh.run_command("backup", "create", f"{work_directory}/backup")
    killed_count = 0
    for index, last_path in enumerate(["INCOMPLETE", "admin", "nodes", "logs/node-5.log", "anchors"]):
        output = f"{work_directory}/rehearsal-{index}"
        arguments = ["rehearse", f"{work_directory}/backup", "--output", output]
        if not IS_CONTROL:
            process = subprocess.Popen([QCMESH, *arguments])
            while not os.path.exists(f"{output}/{last_path}") and process.poll() is None:
                time.sleep(0.001)
            process.kill()
            process.wait()
            if os.path.exists(f"{output}/logs") and not os.path.exists(f"{output}/INCOMPLETE"):
                continue  # It was complete before the signal.
            killed_count += 1
        result = mesh.run_command(*arguments, must_succeed=False)
        if result.returncode != 0:
            return f"expected the rerun after the creation of {last_path} to succeed, but it exits {result.returncode}: {result.stderr.strip()}"
    if not IS_CONTROL and killed_count == 0:
        raise RuntimeError("setup: every run was complete before its kill")


run_scenario(rerun_rehearsal)
