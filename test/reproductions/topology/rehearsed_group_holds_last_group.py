#!/usr/bin/env python3
# `topology add` is rehearsed on a copy of a mesh of two groups, in an isolated network. The added nodes later start for the first time, beside the real mesh.
# Expected: the mesh is unaffected, because their registry logs are empty. CONTROL=1 starts only two of them.
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"


def check_mesh_unaffected(work_directory):
    mesh, copy_directory, signers = Mesh(f"{work_directory}/mesh", 10), f"{work_directory}/copy", create_signers("eur")
    shutil.copytree(mesh.directory, copy_directory)
    mesh.start_until_ready(range(10))
    mesh.register_committee("eur", 1, signers)
    rounds = [mesh.find_round("eur", 1, group) for group in range(2)]
    subprocess.run(["unshare", "--net", QCMESH, "topology", "add", "--nodes", "5", "--without-quorum", "--timeout", "2s", "--directory", copy_directory], check=True, capture_output=True)
    for node in range(10, 12 if IS_CONTROL else 15):
        mesh.processes[node] = subprocess.Popen([QCMESH, "node", "--directory", copy_directory, "--id", f"node-{node}"], stderr=subprocess.DEVNULL)
    time.sleep(6)
    responses = [mesh.decide_certificate(5 * group, sign_certificate("eur", 1, rounds[group], "first", signers[:7])) for group in range(2)]
    print(mesh.run_command("status", "--timeout", "2s", must_succeed=False).stdout, mesh.get_exit_statuses())
    for group, response in enumerate(responses):
        if response.get("verdict") != ACCEPT:
            return f"a valid certificate of group {group} gets {describe_response(response)}"


run_scenario(check_mesh_unaffected)
