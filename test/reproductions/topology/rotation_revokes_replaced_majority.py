#!/usr/bin/env python3
# Three nodes were replaced long ago. While no node runs, the CURRENT admin/ rotates, and --reinstate names "every node of which no key was ever
# stolen or revoked" (docs/operations.md). Expected: the group decides again without a restore. CONTROL=1 has replaced only two nodes.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    key_arguments, replaced = ["--recovery-key", f"{work_directory}/recovery.pem"], [3, 4] if IS_CONTROL else [2, 3, 4]
    mesh.run_command("authority", "enroll", *key_arguments)
    for node in replaced:
        mesh.stop_nodes([node])
        mesh.run_command("topology", "replace", f"node-{node}")
        mesh.start_until_ready([node])
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    arguments = ["authority", "rotate", *key_arguments, "--timeout", "1s", "--without-quorum", "--reinstate", ",".join(f"node-{node}" for node in NODES if node not in replaced)]
    print(mesh.run_command(*arguments, must_succeed=False).stderr)
    mesh.run_command(*arguments, "--yes", must_succeed=False)
    mesh.start_nodes(NODES)
    time.sleep(3)
    for node in mesh.get_exit_statuses():
        mesh.run_command("topology", "replace", f"node-{node}", "--yes")
        mesh.start_nodes([node])
    if not mesh.wait_until_ready(NODES, 15):
        return f"node-0 waits for {mesh.get_status(0).get('waitingFor')}"
    print(mesh.run_command("authority", "rotate", *key_arguments).stdout)


run_scenario(run_test)
