#!/usr/bin/env python3
"""`registry verify OLD NEW` exits 1 if a restore has lost the seal that ended a committee.

The authority ends a committee. The machines and admin/ return to earlier images, and the restore's successor file continues that committee.
CONTROL=1 revokes a signer instead, which the restore loses in the same way.
"""
from late_import_support import *

NODES = range(6)


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6, is_declared=False), create_signers("bank")
    older, newer = f"{work_directory}/older.jsonl", f"{work_directory}/newer.jsonl"
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    save_image(mesh, NODES)
    mesh.apply_registry([{"revoke": {"signer": signers[0].id}} if IS_CONTROL else {"seal": {"committee": "eur", "epoch": 1}}])
    mesh.run_command("registry", "export", "--output", older)
    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")
    mesh.require_verdict(0, sign_certificate("eur", apply_successors(mesh)["eur"], 1, "release", signers), ACCEPT)
    mesh.run_command("registry", "export", "--output", newer)
    if run_printed_command(mesh, "registry", "verify", older, newer).returncode != 1:
        return "expected exit status 1, because the ended committee accepts releases again; got 0 and no lost fact"


run_scenario(run_test)
