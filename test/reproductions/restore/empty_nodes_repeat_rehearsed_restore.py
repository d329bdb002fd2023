#!/usr/bin/env python3
# A restore is rehearsed on a backup, and the real log then forks from it. In a later restart of the mesh, group 0 is intact and node-7 has that backup's data/.
# MODE=lost (default): group 1's other disks are empty, as docs/operations.md permits before a restore. MODE=added: a newly added group has its first start.
# Expected: one unchecked disk sets no intact store aside. CONTROL=1 rehearses no restore.
from open.scenario_support import *

MODE, ALL_NODES, WITNESSES = os.environ.get("MODE", "lost"), range(10), range(5, 10)


def run_test(work_directory):
    nodes, rehearsed_node = (NODES, 4) if MODE == "added" else (ALL_NODES, 7)
    mesh, signers = start_mesh(work_directory, len(nodes))
    mesh.stop_nodes(nodes, signal.SIGTERM)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    shutil.copytree(real_directory, backup_directory)
    mesh.directory = backup_directory  # The real nodes are stopped, so the copy is isolated from them.
    if not IS_CONTROL:
        mesh.start_with_resume(nodes)
        mesh.run_command("restore", "--all")
        mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.directory = real_directory
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 2, signers)
    wait_for_registry(mesh, nodes)
    certificate = sign_certificate("eur", 2, mesh.find_round("eur", 2, 0), "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    if MODE == "added":
        mesh.run_command("topology", "add", "--nodes", 5)
        mesh.load_endpoints()
    mesh.stop_nodes(nodes, signal.SIGTERM)
    for node in WITNESSES if MODE == "lost" else []:
        mesh.replace_data(node, None)
    mesh.replace_data(rehearsed_node, f"{backup_directory}/nodes/node-{rehearsed_node}/data")
    first_nodes = {rehearsed_node, *WITNESSES}
    mesh.start_nodes(first_nodes)
    time.sleep(float(os.environ.get("DELAY", 2)))
    intact_nodes = [node for node in NODES if node not in first_nodes]
    mesh.start_nodes(intact_nodes)
    wait_until(lambda: len(list_set_aside_nodes(mesh, intact_nodes)) == len(intact_nodes), 6)
    if set_aside_nodes := list_set_aside_nodes(mesh, intact_nodes):
        time.sleep(2)
        return f"one rehearsed disk made nodes {set_aside_nodes} set their current stores aside; node-0 waits for {mesh.get_status(0).get('waitingFor')}"


run_scenario(run_test)
