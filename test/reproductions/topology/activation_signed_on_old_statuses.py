#!/usr/bin/env python3
"""`topology activate` signs the activation only while the added nodes are ready.

The command waits for one added node. Meanwhile group 0 loses its majority. The added node returns, so the poll passes, and the command
waits for group 0. Three added nodes then stop, and group 0 returns 5 s later.
CONTROL=1 stops those three before the awaited node returns.
"""
from harness import *

ADDED, STOPPED_ADDED, STOPPED_OWNERS = range(6, 12), [6, 7, 8], [0, 1, 2]


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    mesh.run_command("topology", "add", "--nodes", 6)
    mesh.load_endpoints()
    mesh.start_until_ready(ADDED)
    mesh.stop_nodes([11], signal.SIGTERM)
    command = subprocess.Popen([QCMESH, "topology", "activate", "--timeout", "40s", "--directory", mesh.directory], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    try:
        time.sleep(4)
        mesh.stop_nodes(STOPPED_OWNERS, signal.SIGTERM)
        if os.environ.get("CONTROL"):
            mesh.stop_nodes(STOPPED_ADDED)
            mesh.start_nodes([11])
        else:
            mesh.start_until_ready([11])
        time.sleep(3)
        mesh.stop_nodes(STOPPED_ADDED)
        time.sleep(5)
        mesh.start_until_ready(STOPPED_OWNERS)
        print(command.communicate()[0][-500:])
    finally:
        command.kill()
    if command.returncode == 0:
        result = mesh.register_committee("eur", 1, create_signers("bank"), "--timeout", "5s", must_succeed=False)
        return f"expected no activation while three of six added nodes are down; the command exited 0, and the registration of an epoch then exits {result.returncode}"


run_scenario(run_test)
