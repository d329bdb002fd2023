#!/usr/bin/env python3
# Whole machines and admin/ return from one backup, older than epoch 2; three nodes of group 0 start without data/ and anchor.
# The operator runs the plain `restore` that `status` asks for, or `restore --all` if that fails, and registers the next epoch, which is 2 again.
# Expected: that needs --yes. CONTROL=1 runs `restore --all`.
from storage.anchor_support import *


def check_epoch_reuse(work_directory):
    mesh, signers, nodes = Mesh(f"{work_directory}/mesh", 10), create_signers("eur"), range(10)
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(mesh.directory, f"{work_directory}/backup")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 2, signers)
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "A", signers[:7]), ACCEPT)
    mesh.stop_nodes(nodes)
    for name in ("admin", "nodes"):
        replace_tree(f"{work_directory}/backup/{name}", f"{mesh.directory}/{name}")
    for node in range(3):
        shutil.rmtree(mesh.get_data_directory(node))
        shutil.rmtree(mesh.get_anchor_directory(node))
    mesh.start_nodes(nodes)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(5)), 30):
        raise RuntimeError("setup: group 0 does not wait for a restore")
    wait_after_rollback(mesh, range(5, 10))
    if IS_CONTROL or run_restore_with_confirmation(mesh, must_succeed=False).returncode:
        run_restore_with_confirmation(mesh, "--all")
    line = {"committee": {"name": "eur", "epoch": 2, "threshold": 7, "members": [signer.id for signer in signers]}}
    result = mesh.run_command("registry", "apply", "-", input_text=json.dumps(line), must_succeed=False)
    print("registration of epoch 2, without --yes: exit status", result.returncode)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "B", signers[4:]), 3)
    return "two digests were accepted for one key" if response.get("verdict") == ACCEPT else None


run_rollback_variants(check_epoch_reuse)
