#!/usr/bin/env python3
# Whole machines and admin/ return to a backup from before epoch 2. After `restore --all`, the operator confirms epoch 2 with --yes.
# Expected: no second digest is accepted in epoch 2. CONTROL=1 keeps the current admin/.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    mesh.register_committee("eur", 2, signers)
    accept_first_digest(mesh, signers, epoch=2)
    if not IS_CONTROL:
        replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    run_restore_with_confirmation(mesh, "--all")
    mesh.run_command("registry", "apply", "--yes", "-", input_text=json.dumps(build_epoch_line("eur", 2, signers)), must_succeed=False)
    return check_second_digest(mesh, signers, epoch=2)


run_rollback_variants(run_test)
