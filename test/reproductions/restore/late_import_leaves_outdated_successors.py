#!/usr/bin/env python3
"""After a late `backup import`, the successor file has the backup's members and ends, or a command says that it is outdated.
A member is removed and a committee is ended. The machines and admin/ return to earlier images. The operator follows the output of
`restore` in order: `backup import` before any registration, and then `registry apply` of admin/successor-epochs.jsonl.
CONTROL=1 imports the backup before the restore.
"""
from late_import_support import *

NODES = range(6)


def run_late_import(work_directory):
    mesh, backup = Mesh(f"{work_directory}/mesh", 6, 6, is_declared=False), f"{work_directory}/backup"
    signers, ended_signers = create_signers("bank", 12), create_signers("ended")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers[:11])
    mesh.register_committee("ended", 1, ended_signers)
    save_image(mesh, NODES)
    mesh.register_committee("eur", 2, signers[1:])
    mesh.apply_registry([{"seal": {"committee": name, "epoch": 1}} for name in ("eur", "ended")])
    mesh.run_command("backup", "create", backup)

    revert_to_image(mesh, NODES)
    if IS_CONTROL:
        import_backup(mesh, backup)
    mesh.run_command("restore", "--all")
    result = import_backup(mesh, backup)
    if result.returncode != 0 or "successor" in result.stdout + result.stderr and not IS_CONTROL:
        return None  # The operator knows.
    epochs, violations = apply_successors(mesh), []
    if mesh.decide_certificate(0, sign_certificate("eur", epochs["eur"], 1, "release", signers[:7])).get("verdict") == ACCEPT:
        violations.append("a certificate that needs the removed member is accepted")
    if "ended" in epochs and mesh.decide_certificate(0, sign_certificate("ended", epochs["ended"], 1, "release", ended_signers)).get("verdict") == ACCEPT:
        violations.append("the ended committee accepts a certificate")
    if violations:
        return f"expected the successor epochs to follow the imported backup, but {', and '.join(violations)}"


run_scenario(run_late_import)
