#!/usr/bin/env python3
"""A receipt that retired machines signed after their retirement stays invalid after a recovery from an older admin/ and the backup.
Group 1 is retired. Copies of the earlier machines run apart from the mesh, and sign a receipt, which the current admin/ rejects.
An older admin/ then imports the backup, as in "Recover from a disaster". CONTROL=1 imports it into the current admin/.
"""
from late_import_support import *

NODES = range(12)


def run_recovery(work_directory):
    mesh, backup, signers = Mesh(f"{work_directory}/mesh", 12, 6, is_declared=False), f"{work_directory}/backup", create_signers("bank")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 1), "release", signers)
    save_image(mesh, NODES)
    shutil.copytree(f"{mesh.directory}/admin", f"{work_directory}/older/admin")
    mesh.run_command("topology", "drain", 1, "--yes")
    mesh.register_committee("eur", 2, signers)
    mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 1}}, {"prune": {"committee": "eur", "epoch": 1}}])
    mesh.run_command("topology", "retire", 1)
    mesh.run_command("backup", "create", backup)
    shutil.copytree(f"{mesh.directory}/admin", f"{work_directory}/current/admin")

    revert_to_image(mesh, NODES)  # These stand for removed machines that keep running.
    if not mesh.wait_until_ready(NODES):
        raise RuntimeError(f"setup: the earlier machines are not ready: {mesh.describe_nodes(NODES)}")
    mesh.require_verdict(6, certificate, ACCEPT)
    with open(receipt_path := f"{work_directory}/receipt.json", "w") as file:
        json.dump(mesh.call_method(6, "Verify", {"certificate": certificate, "includeReceipt": True}), file)
    mesh.stop_nodes(NODES)

    def is_receipt_valid(name):
        return mesh.run_command("receipt", "verify", receipt_path, "--ca", f"{work_directory}/{name}/admin/ca.pem", must_succeed=False).returncode == 0

    if is_receipt_valid("current") or not is_receipt_valid("older"):
        raise RuntimeError("setup: expected a receipt that only the retirement makes invalid")
    mesh.directory = f"{work_directory}/{(name := 'current' if IS_CONTROL else 'older')}"
    if import_backup(mesh, backup).returncode == 0 and is_receipt_valid(name):
        return "expected the retired machines' receipt to stay invalid, but `receipt verify` exits 0 with the revoked-nodes.json that the import wrote"


run_scenario(run_recovery)
