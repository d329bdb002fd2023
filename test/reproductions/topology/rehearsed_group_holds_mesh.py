#!/usr/bin/env python3
# `topology add` is rehearsed on a copy in an isolated network. Three of its nodes later start beside the real mesh.
# Expected: the mesh is unaffected. CONTROL=1 starts two.
import shutil, subprocess, time
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"


def scenario(work_directory):
    mesh, copy_directory, signers = Mesh(f"{work_directory}/mesh"), f"{work_directory}/copy", create_signers("eur")
    shutil.copytree(mesh.directory, copy_directory)
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    subprocess.run(["unshare", "--net", QCMESH, "topology", "add", "--nodes", "5", "--without-quorum", "--timeout", "2s", "--directory", copy_directory], check=True, capture_output=True)
    for node in range(5, 7 if IS_CONTROL else 8):
        mesh.processes[node] = subprocess.Popen([QCMESH, "node", "--directory", copy_directory, "--id", f"node-{node}"], stderr=subprocess.DEVNULL)
    time.sleep(6)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 2, "second", signers[:7]))
    print(mesh.run_command("status", "--timeout", "2s", must_succeed=False).stdout, mesh.get_exit_statuses())
    if response.get("verdict") != ACCEPT:
        return f"a valid certificate gets {describe_response(response)}"


run_scenario(scenario)
