#!/usr/bin/env python3
# `restore --all` times out twice after its orders; data/ is rolled back again and a third run succeeds, all from one admin/. Later the mesh restarts with one data/ of the failed attempts.
# Expected: that one old disk is refilled, and the group decides. CONTROL=1 has one failed run instead of two.
from rollback_support import *

OLD_NODE = 4


def scenario(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh", use_proxy=True), range(5), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.create_snapshot(nodes, "backup")
    mesh.start_until_ready(nodes)

    def roll_back_data():
        mesh.stop_nodes(nodes, signal.SIGTERM)
        mesh.restore_snapshot(nodes, "backup")
        mesh.start_nodes(nodes)
        if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in nodes), 20):
            raise RuntimeError("the nodes do not wait for a restore")

    roll_back_data()
    mesh.isolate_nodes([0])  # The recovery cannot finish, so each run times out.
    for _ in range(1 if IS_CONTROL else 2):
        if mesh.run_command("restore", "--all", "--timeout", "2s", must_succeed=False).returncode == 0:
            raise RuntimeError("the restore did not time out")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.create_snapshot([OLD_NODE], "abandoned")
    mesh.isolate_nodes([])
    roll_back_data()
    mesh.run_command("restore", "--all")
    mesh.register_committee("eur", 2, signers)
    certificate = sign_certificate("eur", 2, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)

    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.restore_snapshot([OLD_NODE], "abandoned")
    mesh.start_nodes(nodes)
    if not mesh.wait_until_ready(nodes, 10):
        waiting_nodes = [node for node in nodes if mesh.get_status(node).get("needsRestore")]
        return f"one old disk makes nodes {waiting_nodes} wait for {mesh.get_status(OLD_NODE).get('waitingFor')}; {describe_response(mesh.verify_certificate(0, certificate))}"


run_scenario(scenario)
