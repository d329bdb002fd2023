#!/usr/bin/env python3
# Whole machines return to images from before a quarantine whose proofs were never exported. Their anchors are declared. `restore --all` follows.
# Expected: the quarantined signers do not count in the next epoch. CONTROL=1 exports the evidence, and gives it to the restore.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    quarantine_signers(mesh, signers)
    export_path = f"{work_directory}/evidence.json"
    if IS_CONTROL:
        mesh.run_command("evidence", "export", "--output", export_path)
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    mesh.run_command("restore", "--all", *(["--evidence", export_path] if IS_CONTROL else []))
    return check_quarantine(mesh, signers)


run_rollback_variants(run_test, ROLLBACK_VARIANTS if IS_CONTROL else ["declared"])
