#!/usr/bin/env python3
# The journal has three proofs. Whole machines return to images from after the last registry update, but before those proofs. A false `resume` follows.
# Expected: `status` and `evidence list` warn of the rollback (docs/operations.md, "Journal"). CONTROL=1 also loses a registry update.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    quarantine_signers(mesh, signers)
    if IS_CONTROL:
        mesh.apply_registry([{"lineage": {"id": "image"}}])
    mesh.run_command("status")
    require_condition(lambda: glob.glob(f"{mesh.directory}/admin/journal/*.proofs"), "proofs in the journal")
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    silent_commands = []
    for arguments in (["status"], ["evidence", "list"], ["evidence", "export", "--output", f"{work_directory}/evidence.json"], ["committee"]):
        result = mesh.run_command(*arguments, must_succeed=False)
        print(arguments[:2], result.returncode, result.stderr.strip()[:200])
        if "rolled back" not in result.stderr + result.stdout:
            silent_commands.append(" ".join(arguments[:2]))
    if silent_commands:
        return f"no rollback warning from {silent_commands}"


run_rollback_variants(run_test, FALSE_RESUME_ONLY)
