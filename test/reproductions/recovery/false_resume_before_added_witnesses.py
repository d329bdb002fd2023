#!/usr/bin/env python3
# Group 0 boots from machine images that predate `topology add`, so its address book lacks its running witnesses. The operator runs `resume`.
# Expected: the group rejects the statement, accepts no second digest, and a plain `restore` ends the hold.
from leads.rollback_support import *


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", is_declared=False), create_signers("bank")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(range(5), signal.SIGTERM)
    save_machines(mesh, range(5), "image")
    mesh.start_until_ready(range(5))
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_until_ready(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "pay A", signers[:7]), ACCEPT)
    list_reporters = lambda: [report["nodeId"] for witness in range(5, 10) for report in mesh.get_status(witness).get("observations", [])]
    if not wait_until(lambda: all(list_reporters().count(f"node-{node}") >= 3 for node in range(5)), 20):
        raise RuntimeError("setup: the witnesses lack reports")

    mesh.stop_nodes(range(5))
    roll_back_machines(mesh, range(5), "image")
    mesh.start_nodes(range(5))
    require_hold(mesh, range(5))
    wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(5)), 20)
    print(mesh.describe_nodes(range(5)))
    resumption = mesh.resume_groups("--timeout", "5s", must_succeed=False)
    if mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "pay B", signers[:7]), 3).get("verdict") == ACCEPT:
        return "group 0 accepted a second digest"
    if resumption.returncode == 0:
        return "`resume` succeeded"
    mesh.run_command("restore", "--yes")
    if not mesh.wait_until_ready(range(10), 30):
        return f"after the restore: {mesh.describe_nodes(range(10))}"


run_scenario(run_test)
