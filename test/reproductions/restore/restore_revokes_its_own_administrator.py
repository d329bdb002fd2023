#!/usr/bin/env python3
"""Trigger: the administrator's identity is replaced, and the old name revoked. After a disaster, the newest copy of admin/ still has the old identity.
Expected: `backup import` or `restore --dry-run` says that this identity is revoked, or the restore succeeds.
CONTROL=1 omits the revocation.
"""
import os, shutil
from harness import Mesh, create_signers, run_scenario

IS_CONTROL = os.environ.get("CONTROL") == "1"
NODES = range(6)


def restore_with_revoked_identity(work_directory):
    mesh, backup = Mesh(f"{work_directory}/mesh", 6, 6), f"{work_directory}/backup"
    admin = f"{mesh.directory}/admin"
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, create_signers("bank"))
    shutil.copytree(admin, f"{work_directory}/admin")
    mesh.run_command("identity", "issue", "administrator/second", "--output", f"{work_directory}/second")
    for name in ("cert.pem", "key.pem"):
        shutil.copy(f"{work_directory}/second/{name}", admin)
    if not IS_CONTROL:
        mesh.run_command("identity", "revoke", "administrator")
    mesh.run_command("backup", "create", backup)

    mesh.stop_nodes(NODES)
    for name in ("admin", "nodes", "anchors"):
        shutil.rmtree(f"{mesh.directory}/{name}")
    shutil.move(f"{work_directory}/admin", admin)
    results = [mesh.run_command("backup", "import", backup, must_succeed=False)]
    mesh.run_command("topology", "replace", "--from-host", "127.0.0.1", "--host", "127.0.0.1", "--without-quorum", "--yes")
    mesh.start_nodes(NODES)
    mesh.wait_until_held(NODES)
    arguments = ["restore", "--all", "--confirm-stopped", ",".join(f"node-{node}" for node in NODES)]
    results.append(mesh.run_command(*arguments, "--dry-run", must_succeed=False))
    if any("revoked" in result.stderr for result in results):
        return None
    result = mesh.run_command(*arguments, must_succeed=False)
    if result.returncode != 0:
        return f"expected a warning or a restore, but it stops in its replay, after the order: ...{result.stderr.strip()[-70:]}"


run_scenario(restore_with_revoked_identity)
