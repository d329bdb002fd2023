#!/usr/bin/env python3
# `topology add` is killed while it publishes, and a restore activates its nodes. `topology add` runs again while no node runs.
# Expected: it does not return nodes that already serve. CONTROL=1 leaves the nodes running.
from open.scenario_support import *


def run_test(work_directory):
    (mesh, _), added_nodes = start_mesh(work_directory), range(5, 10)
    mesh.processes[4].send_signal(signal.SIGSTOP)
    with subprocess.Popen([QCMESH, "topology", "add", "--nodes", "5", "--directory", mesh.directory], stdout=subprocess.DEVNULL) as addition:
        require_condition(lambda: int(mesh.get_status(0).get("addressBookVersion", 0)) > 1, "the address book")
        addition.kill()
    mesh.processes[4].send_signal(signal.SIGCONT)
    mesh.load_endpoints()
    for node in added_nodes:
        mesh.replace_data(node, None)
    mesh.start_nodes(added_nodes)
    require_condition(lambda: all(mesh.get_status(node).get("needsRestore") for node in added_nodes), "group 1 to need a restore")
    mesh.run_command("restore", "--group", 1)
    mesh.stop_nodes([] if IS_CONTROL else range(10), signal.SIGTERM)
    if "node-5" in mesh.run_command("topology", "add", "--nodes", 5, "--without-quorum").stdout:
        return "`topology add` told the operator to install node-5 to node-9, which are already in use"


run_scenario(run_test)
