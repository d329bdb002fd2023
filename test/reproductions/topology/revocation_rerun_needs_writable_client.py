#!/usr/bin/env python3
"""client/ is on a read-only mount. `identity revoke node-4` writes the address book, and fails before it publishes that.
Expected (admin-directory.md: the second run "does what is still missing"): the rerun gives the revocation to the nodes. CONTROL=1 leaves client/ writable."""
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    client_directory, version = f"{mesh.directory}/client", mesh.get_status(0)["addressBookVersion"]
    if not IS_CONTROL:
        subprocess.run(["mount", "--bind", "-o", "ro", client_directory, client_directory], check=True)
    try:
        for _ in range(3):
            result = mesh.run_command("identity", "revoke", "node-4", "--force", must_succeed=False)
            print(result.returncode, result.stdout, result.stderr)
    finally:
        subprocess.run(["umount", client_directory], capture_output=True)
    if not wait_until(lambda: mesh.get_status(0)["addressBookVersion"] != version, 5):
        return f"after three runs no node has the revocation; node-4 is ready: {mesh.get_status(4).get('ready')}"


run_scenario(run_test)
