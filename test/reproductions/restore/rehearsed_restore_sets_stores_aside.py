#!/usr/bin/env python3
# A restore is rehearsed on a backup, in isolation. In a later restart of the real mesh, one node has that backup's data/.
# Expected: no other node sets its store aside, and the mesh returns without a restore once that data/ is emptied. CONTROL=1 rehearses no restore.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    shutil.copytree(real_directory, backup_directory)
    mesh.directory = backup_directory  # The real nodes are stopped, so the copy is isolated from them.
    if not IS_CONTROL:
        mesh.start_with_resume(NODES)
        mesh.run_command("restore", "--all")
        mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.directory = real_directory
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 2, signers)
    wait_for_registry(mesh, NODES)
    certificate = sign_certificate("eur", 2, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)

    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.replace_data(4, f"{backup_directory}/nodes/node-4/data")
    mesh.start_nodes(NODES)
    if wait_until(lambda: list_set_aside_nodes(mesh, range(4)), 5):
        return f"one rehearsed disk made nodes {list_set_aside_nodes(mesh, range(4))} set their current stores aside"
    print("node-0 waits for", mesh.get_status(0).get("waitingFor"))
    mesh.stop_nodes([4])
    mesh.replace_data(4, None)
    mesh.start_nodes([4])
    if (response := mesh.decide_certificate(0, certificate, 30)).get("verdict") != ACCEPT:
        return f"the accepted certificate gets {describe_response(response)}"


run_scenario(run_test)
