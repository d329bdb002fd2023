#!/usr/bin/env python3
# A stolen copy of admin/ enrolls a recovery key before the owner has enrolled one.
# Expected: the owner can still disable that copy. CONTROL=1 omits the thief's enrollment.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/stolen/admin")
    if not IS_CONTROL:
        run_verbose(f"{work_directory}/stolen", "authority", "enroll", "--recovery-key", f"{work_directory}/thief.pem")
    result = mesh.run_command("authority", "enroll", "--recovery-key", f"{work_directory}/owner.pem", must_succeed=False)
    if result.returncode != 0:
        return f"the owner cannot replace the authority key: {result.stderr.splitlines()[-1]}"


run_scenario(run_test)
