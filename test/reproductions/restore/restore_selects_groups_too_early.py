#!/usr/bin/env python3
# Every data/ returns to a backup. A plain `restore` starts when group 1 asks for it, while node-4 is still stopped, and so group 0 does not ask yet.
# Expected: it also selects group 0 once that asks. CONTROL=1 starts node-4 first.
from open.scenario_support import *

ALL_NODES = range(15)


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", len(ALL_NODES)), create_signers("eur")
    mesh.start_until_ready(ALL_NODES)
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, ALL_NODES)
    mesh.create_snapshot(ALL_NODES, "backup")
    mesh.register_committee("eur", 2, signers)
    wait_for_registry(mesh, ALL_NODES)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    mesh.restore_snapshot(ALL_NODES, "backup")
    early_nodes = [node for node in ALL_NODES if IS_CONTROL or node != 4]
    mesh.start_nodes(early_nodes)
    requesting_nodes = ALL_NODES if IS_CONTROL else range(5, 10)
    require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in requesting_nodes), "a restore request")
    command = subprocess.Popen([QCMESH, "restore", "--dry-run", "--timeout", "10s", "--directory", mesh.directory], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    time.sleep(2)
    if not IS_CONTROL:
        mesh.start_nodes([4])
    output = command.communicate()[0]
    if command.returncode:
        return f"restore exits with {command.returncode}: {output.splitlines()[-1]}"


run_scenario(run_test)
