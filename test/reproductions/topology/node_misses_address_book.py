#!/usr/bin/env python3
# MODE=moved (default): node-4 is down while its four peers move to new hosts, one at a time.
# MODE=offline: node-0 and node-1 move while every node is down. MODE=add: node-4 is down during `topology add`.
# Expected: every node becomes ready. CONTROL=1 replaces the nodes at their old addresses.
import os, signal
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"

MODE = os.environ.get("MODE", "moved")


def replace_node(mesh, node):
    result = mesh.run_command("topology", "replace", f"node-{node}", "--without-quorum", "--timeout", "2s", *([] if IS_CONTROL else ["--host", f"127.0.0.{30 + node}"]))
    print((result.stdout + result.stderr).strip(), flush=True)
    mesh.load_endpoints()


def scenario(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, create_signers("eur"))
    stopped_nodes = range(5) if MODE == "offline" else [4]
    mesh.stop_nodes(stopped_nodes, signal.SIGTERM)
    # These directories are on other machines, so the commands cannot update them.
    remote_nodes = [2, 3, 4] if MODE == "offline" else [4]
    for node in remote_nodes:
        os.rename(f"{mesh.directory}/nodes/node-{node}", f"{work_directory}/node-{node}")
    if MODE == "offline":
        for node in 0, 1:
            replace_node(mesh, node)
    elif MODE == "add":
        mesh.run_command("topology", "add", "--nodes", 5)
        mesh.load_endpoints()
        mesh.start_until_ready(range(5, 10))
    else:
        for node in range(4):
            mesh.stop_nodes([node], signal.SIGTERM)
            replace_node(mesh, node)
            mesh.start_until_ready([node])
    for node in remote_nodes:
        os.rename(f"{work_directory}/node-{node}", f"{mesh.directory}/nodes/node-{node}")
    mesh.start_nodes(stopped_nodes)
    if mesh.wait_until_ready(range(5), 15):
        return None
    unready_nodes = [node for node in range(5) if not mesh.get_status(node).get("ready")]
    print("not ready:", unready_nodes, flush=True)
    for command in ("status",), ("topology", "activate"):
        result = mesh.run_command(*command, "--timeout", "3s", must_succeed=False)
        print(command, result.returncode, result.stdout, result.stderr, flush=True)
    return f"nodes {unready_nodes} are not ready after 15 s; ready after `topology activate`: {bool(mesh.wait_until_ready(range(5), 5))}"


run_scenario(scenario)
