#!/usr/bin/env python3
"""Trigger: epoch 1 is pruned, and group 1 is retired. Group 0 then loses its anchor volumes, and returns to snapshots of data/ from before that prune.
It is restored with a copy of admin/ from the time of the snapshots; the nodes' own directories still have the retirement.
Expected: every key of the sealed epoch 1 is refused, and retention works.
CONTROL=1 restores with the current admin/.
"""
import os, shutil, signal
from harness import ACCEPT, REFUSE, Mesh, create_signers, describe_response, run_scenario, sign_certificate

IS_CONTROL = os.environ.get("CONTROL") == "1"
OWNERS, ALL_NODES = range(6), range(12)


def restore_after_retirement(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 12, 6), create_signers("bank")
    admin = f"{mesh.directory}/admin"
    mesh.start_until_ready(ALL_NODES)
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 1), "release", signers)
    mesh.require_verdict(0, certificate, ACCEPT)
    mesh.create_snapshot(OWNERS, "snapshot")
    shutil.copytree(admin, f"{work_directory}/admin")
    mesh.run_command("topology", "drain", 1, "--yes")
    mesh.register_committee("eur", 2, signers)
    mesh.run_command("registry", "prune", "--older-than", "0")
    mesh.run_command("topology", "retire", 1)

    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    mesh.restore_snapshot(OWNERS, "snapshot")
    for node in OWNERS:
        shutil.rmtree(mesh.get_anchor_directory(node))
    if not IS_CONTROL:
        shutil.rmtree(admin)
        shutil.move(f"{work_directory}/admin", admin)
    mesh.start_nodes(OWNERS)
    mesh.wait_until_held(OWNERS)
    mesh.run_command("restore", "--all", "--adopt", ",".join(f"node-{node}" for node in range(6, 12)))
    mesh.run_command("registry", "apply", f"{admin}/successor-epochs.jsonl")
    response = mesh.decide_certificate(0, certificate)
    retention = mesh.run_command("registry", "prune", "--older-than", "0", "--timeout", "5s", must_succeed=False)
    status = mesh.run_command("status", must_succeed=False)
    print(retention.stderr, status.stdout)
    if response.get("verdict") != REFUSE or retention.returncode != 0:
        return f"expected a refusal and a working retention, but got {describe_response(response)}; retention exits {retention.returncode}, and `status` {status.returncode}"


run_scenario(restore_after_retirement)
