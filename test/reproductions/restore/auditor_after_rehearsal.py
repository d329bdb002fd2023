#!/usr/bin/env python3
# An auditor runs `evidence exposure` in a rehearsal of a restore, and then at the real mesh.
# Expected: the output names seen-log.json if that file is the only reason for rolledBack.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.run_command("identity", "issue", "auditor/risk", "--output", f"{work_directory}/auditor/client")
    command = [QCMESH, "evidence", "exposure", "--signer", signers[0].id, "--directory", f"{work_directory}/auditor"]
    mesh.stop_nodes(NODES, signal.SIGTERM)
    real_directory, mesh.directory = mesh.directory, shutil.copytree(mesh.directory, f"{work_directory}/backup")
    mesh.start_with_resume(NODES)
    if not IS_CONTROL:
        mesh.run_command("restore", "--all")
    subprocess.run(command, capture_output=True)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.directory = real_directory
    mesh.start_until_ready(NODES)
    result = subprocess.run(command, capture_output=True, text=True)
    print(result.returncode, result.stdout, result.stderr)
    if result.returncode != 0 and "seen-log" not in result.stdout + result.stderr:
        return "an intact mesh is reported as incomplete, and the output does not name seen-log.json"


run_scenario(run_test)
