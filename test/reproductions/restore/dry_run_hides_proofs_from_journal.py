#!/usr/bin/env python3
# Three signers are quarantined, and another copy of admin/ changes the registry. This copy runs `restore --all --dry-run`, `status` and `evidence list`.
# Whole machines then return to images from before the proofs. Expected: the signers do not count after `restore --all`. CONTROL=1 omits the dry run.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/other/admin")
    quarantine_signers(mesh, signers)
    run_in_directory(f"{work_directory}/other", "registry", "apply", "-", lines=[{"lineage": {"id": "image"}}])
    time.sleep(1)  # received-updates/
    for arguments in [["restore", "--all", "--dry-run"]] * (not IS_CONTROL) + [["status"], ["evidence", "list"]]:
        mesh.run_command(*arguments)
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    run_restore_with_confirmation(mesh, "--all")
    return check_quarantine(mesh, signers)


run_rollback_variants(run_test)
