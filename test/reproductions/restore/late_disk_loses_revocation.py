#!/usr/bin/env python3
"""Trigger: a signer is revoked from a second copy of admin/, which is then lost with five machines of six. The sixth machine is unreachable during the
restore, so its node is started empty, as the error advises. Its intact data/ and anchor directory return afterwards.
Expected: the revocation is in force again, or a command or `status` reports that the returning disk has a fact which the registry lacks.
CONTROL=1 keeps the sixth disk during the restore.
"""
import json, os, shutil, signal
from harness import ACCEPT, Mesh, create_signers, describe_response, run_scenario, sign_certificate, wait_until

IS_CONTROL = os.environ.get("CONTROL") == "1"
NODES = range(6)


def return_disk(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("bank")
    admin = f"{mesh.directory}/admin"
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    shutil.copytree(admin, f"{work_directory}/admin")
    mesh.apply_registry([{"revoke": {"signer": signers[0].id}}])
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.rmtree(admin)
    shutil.move(f"{work_directory}/admin", admin)
    directories = {"data": mesh.get_data_directory(5), "anchor": mesh.get_anchor_directory(5)}
    for node in range(5):
        shutil.rmtree(mesh.get_data_directory(node))
        shutil.rmtree(mesh.get_anchor_directory(node))
    if not IS_CONTROL:
        for name, path in directories.items():
            os.rename(path, f"{work_directory}/{name}")
    mesh.start_nodes(NODES)
    mesh.wait_until_held(NODES, 5)
    mesh.run_command("restore", "--all", "--confirm-log", "node-5")
    mesh.run_command("registry", "apply", f"{admin}/successor-epochs.jsonl")
    if not IS_CONTROL:
        mesh.stop_nodes([5], signal.SIGTERM)
        for name, path in directories.items():
            shutil.rmtree(path)
            os.rename(f"{work_directory}/{name}", path)
        mesh.start_until_ready([5])
        wait_until(lambda: mesh.get_status(5).get("missingFact"), 30)  # The node reads its files in the background.
    status = mesh.run_command("status", must_succeed=False)
    print(status.stdout + status.stderr, os.listdir(directories["data"]))
    with open(f"{admin}/successor-epochs.jsonl") as file:
        epoch = int(json.loads(file.readline())["committee"]["epoch"])
    response = mesh.decide_certificate(5, sign_certificate("eur", epoch, 1, "release", signers[:7]))
    if response.get("verdict") == ACCEPT and status.returncode == 0:
        return f"expected the revocation on the disk of node-5 to count or be reported, but `status` exits 0, and: {describe_response(response)}"


run_scenario(return_disk)
