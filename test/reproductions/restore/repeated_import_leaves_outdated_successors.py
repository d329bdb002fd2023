#!/usr/bin/env python3
"""Trigger: a member is removed. The machines and admin/ return to images, and are restored without the backup.
The late `backup import` finds half of group 0 stopped, and says to run it again. Another signer is registered before that second run.
Expected: admin/successor-epochs.jsonl has the backup's members, or an import says that it is outdated.
CONTROL=1 omits the registration between the imports.
"""
from late_import_support import *

NODES = range(6)


def run_repeated_import(work_directory):
    mesh, backup = Mesh(f"{work_directory}/mesh", 6, 6, is_declared=False), f"{work_directory}/backup"
    signers, other = create_signers("bank", 12), Signer("other/signer")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers[:11])
    save_image(mesh, NODES)
    mesh.register_committee("eur", 2, signers[1:])
    mesh.run_command("backup", "create", backup)
    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")

    mesh.stop_nodes([3, 4, 5], signal.SIGTERM)
    results = [import_backup(mesh, backup)]
    mesh.start_until_ready([3, 4, 5])
    if not mesh.wait_until_ready(NODES):
        raise RuntimeError(f"setup: {mesh.describe_nodes(NODES)}")
    if not IS_CONTROL:
        results.append(mesh.apply_registry([{"lineage": {"id": other.id, "publicKey": other.public_key}}]))
        print(results[-1].stderr)
    results.append(import_backup(mesh, backup))
    if not IS_CONTROL and (results[-1].returncode != 0 or any("successor" in result.stdout + result.stderr for result in results)):
        return None  # The operator knows.
    epochs = apply_successors(mesh)
    if mesh.decide_certificate(0, sign_certificate("eur", epochs["eur"], 1, "release", signers[:7])).get("verdict") == ACCEPT:
        return "expected the successor epochs to follow the imported backup, but a certificate that needs the removed member is accepted"


run_scenario(run_repeated_import)
