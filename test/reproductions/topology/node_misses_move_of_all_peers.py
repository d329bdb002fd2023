#!/usr/bin/env python3
# While node-4 is stopped, its four peers move to other hosts. It then starts at its own address, where they reach it.
# Expected: it learns their addresses, and becomes ready. CONTROL=1 leaves node-3 at its address.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    mesh.stop_nodes([4], signal.SIGTERM)
    save_machines(mesh, [4], "host")  # Commands update the address book of every local node directory.
    for node in range(3 if IS_CONTROL else 4):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.run_command("topology", "replace", f"node-{node}", "--host", f"127.0.0.1{node}")
        mesh.load_endpoints()
        mesh.start_until_ready([node])
    restart_from_machines(mesh, [4], "host")
    if not mesh.wait_until_ready([4], 15):
        return f"after 15 s, node-4 waits for {mesh.get_status(4)['waitingFor']}"


run_scenario(run_test)
