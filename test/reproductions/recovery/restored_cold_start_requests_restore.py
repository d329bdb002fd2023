#!/usr/bin/env python3
# Group 0 is rolled back. Its declared anchors stop it, or late reports do after a false `resume`, and a restore repairs it. The group later restarts with one empty disk.
# Expected: no node reports needsRestore. CONTROL=1 keeps the disk.
from leads.rollback_support import *


def roll_back_first_group(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True), create_signers("bank")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    epoch = 1
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.stop_nodes(range(5), signal.SIGTERM)
    save_machines(mesh, range(5), "image")
    for _ in range(2):
        mesh.stop_nodes(range(5), signal.SIGTERM)
        mesh.start_until_ready(range(5))
    mesh.require_verdict(0, sign_certificate("eur", epoch, 1, "pay A", signers[:7]), ACCEPT)
    list_reporters = lambda: [report["nodeId"] for witness in range(5, 10) for report in mesh.get_status(witness).get("observations", [])]
    if not wait_until(lambda: all(list_reporters().count(f"node-{node}") >= 3 for node in range(5)), 20):
        raise RuntimeError("setup: the witnesses lack reports")
    time.sleep(1)

    mesh.isolate_nodes(range(5))
    mesh.stop_nodes(range(5))
    roll_back_machines(mesh, range(5), "image")
    start_after_rollback(mesh, range(5))
    mesh.isolate_nodes([])
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(5)), 20):
        raise RuntimeError("setup: the late reports did not stop group 0")
    mesh.run_command("restore", "--all", "--yes")
    for _ in range(10):
        if not mesh.wait_until_ready(range(10)):
            raise RuntimeError("setup: the restored mesh is not ready")
        mesh.stop_nodes(range(5))
        if not os.environ.get("CONTROL"):
            mesh.replace_data(1, None)
        mesh.start_nodes(range(5))
        deadline = time.monotonic() + 20
        while not (status := mesh.get_status(1)).get("ready") and time.monotonic() < deadline:
            if not mesh.is_declared and all(mesh.get_status(node).get("needsResume") for node in (0, 2, 3, 4)):
                mesh.resume_groups()
            if status.get("needsRestore"):
                return f"with one empty disk in a restored group, node-1 waits for {status['waitingFor']}"


run_with_both_anchor_settings(roll_back_first_group)
