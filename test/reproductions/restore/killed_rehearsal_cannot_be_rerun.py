#!/usr/bin/env python3
"""Trigger: `rehearse` is killed once it has created its directory.
Expected: the same command completes the rehearsal.
CONTROL=1 omits the killed run.
"""
import os, subprocess
from harness import QCMESH, Mesh, create_signers, run_scenario

IS_CONTROL = os.environ.get("CONTROL") == "1"


def rerun_rehearsal(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    mesh.register_committee("eur", 1, create_signers("bank"))
    mesh.run_command("backup", "create", f"{work_directory}/backup")
    arguments = ["rehearse", f"{work_directory}/backup", "--output", f"{work_directory}/rehearsal"]
    if not IS_CONTROL:
        process = subprocess.Popen([QCMESH, *arguments], stderr=subprocess.PIPE, text=True)
        next(line for line in process.stderr if line.startswith("Starting"))
        process.kill()
        process.wait()
    result = mesh.run_command(*arguments, must_succeed=False)
    if result.returncode != 0:
        return f"expected the rerun to succeed, but it exits {result.returncode}: {result.stderr.strip()}"


run_scenario(rerun_rehearsal)
