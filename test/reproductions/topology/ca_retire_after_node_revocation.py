#!/usr/bin/env python3
"""A CA rotation can finish while a revoked node awaits its replacement.

After `identity revoke node-2`, the operator runs `ca add`, `ca activate --force`, `identity renew` and `ca retire --force`.
CONTROL=1 only stops node-2.
"""
from harness import *


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    if not os.environ.get("CONTROL"):
        mesh.run_command("identity", "revoke", "node-2", "--force")
    mesh.stop_nodes([2])
    for arguments in (["ca", "add"], ["ca", "activate", "--force"], ["identity", "renew"]):
        mesh.run_command(*arguments)
    if (result := mesh.run_command("ca", "retire", "--force", "--yes", must_succeed=False)).returncode != 0:
        renewal = mesh.run_command("identity", "renew", f"{mesh.directory}/nodes/node-2", must_succeed=False)
        return f"expected exit status 0 of `ca retire`, got {result.stderr.strip()}; that renewal gives {renewal.stderr.strip()}"


run_scenario(run_test)
