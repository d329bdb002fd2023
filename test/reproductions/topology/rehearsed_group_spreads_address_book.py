#!/usr/bin/env python3
# A copy in an isolated network rehearses `topology replace` of three nodes and `topology add`. The added nodes
# later start for the first time, beside the real mesh. Expected: the mesh is unaffected. CONTROL=1 does not start them.
import os, shutil, subprocess, time
from harness import *

IS_CONTROL, ADDED_COUNT = os.environ.get("CONTROL") == "1", int(os.environ.get("ADDED_COUNT", 5))


def scenario(work_directory):
    mesh, copy_directory, signers = Mesh(f"{work_directory}/mesh"), f"{work_directory}/copy", create_signers("eur")
    shutil.copytree(mesh.directory, copy_directory)
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, 1, "first", signers[:7])
    mesh.require_verdict(3, certificate, ACCEPT)
    for arguments in [("replace", f"node-{node}", "--yes") for node in range(3)] + [("add", "--nodes", str(ADDED_COUNT))]:
        subprocess.run(["unshare", "--net", QCMESH, "topology", *arguments, "--without-quorum", "--timeout", "2s", "--directory", copy_directory], check=True, capture_output=True)
    for node in [] if IS_CONTROL else range(5, 5 + ADDED_COUNT):
        mesh.processes[node] = subprocess.Popen([QCMESH, "node", "--directory", copy_directory, "--id", f"node-{node}"], stderr=subprocess.DEVNULL)
    time.sleep(8)
    response = mesh.decide_certificate(3, certificate, 3)
    print(mesh.run_command("status", "--timeout", "2s", must_succeed=False).stdout)
    if mesh.get_exit_statuses() or response.get("verdict") != ACCEPT:
        return f"exit statuses {mesh.get_exit_statuses()}; an accepted certificate gets {describe_response(response)}"


run_scenario(scenario)
