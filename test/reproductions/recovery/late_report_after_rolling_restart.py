#!/usr/bin/env python3
# Group 0 boots from machine images that predate `topology add` while group 1 is cut off, and its nodes restart one at a time before the partition ends.
# Expected: group 0 holds throughout, and accepts no second digest. CONTROL=1 omits the rolling restarts.
from leads.rollback_support import *


def roll_back_first_group(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True), create_signers("bank")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(range(5), signal.SIGTERM)
    save_machines(mesh, range(5), "image")
    for _ in range(2):
        mesh.stop_nodes(range(5), signal.SIGTERM)
        mesh.start_until_ready(range(5))
    epoch = 1
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.require_verdict(0, sign_certificate("eur", epoch, 1, "pay A", signers[:7]), ACCEPT)
    list_reporters = lambda: [report["nodeId"] for witness in range(5, 10) for report in mesh.get_status(witness).get("observations", [])]
    if not wait_until(lambda: all(list_reporters().count(f"node-{node}") >= 3 for node in range(5)), 20):
        raise RuntimeError("setup: the witnesses lack reports")
    time.sleep(1)

    mesh.isolate_nodes(range(5))
    mesh.stop_nodes(range(5))
    roll_back_machines(mesh, range(5), "image")
    mesh.start_nodes(range(5))
    require_hold(mesh, range(5))
    for node in [] if IS_CONTROL else 2 * list(range(5)):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.start_nodes([node])
        require_hold(mesh, range(5))
    mesh.isolate_nodes([])
    if wait_until(lambda: any(mesh.get_status(node).get("ready") for node in range(5)), 5):
        return "a rolled-back node is ready after the partition"
    require_hold(mesh, range(5))
    status = mesh.run_command("status", must_succeed=False)
    response = mesh.decide_certificate(5, sign_certificate("eur", epoch, 1, "pay B", signers[:7]), 3)
    print(f"status exits with {status.returncode}; second digest: {describe_response(response)}")
    if response.get("verdict") == ACCEPT:
        return "group 0 accepted a second digest"


run_with_both_anchor_settings(roll_back_first_group)
