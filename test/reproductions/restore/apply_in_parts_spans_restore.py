#!/usr/bin/env python3
# apply_reviewed_before_restore.py without a terminal or a pause: `registry apply --yes` of a large file runs beside `restore --all`.
# Expected: no second digest in the erased epoch 2, which is the file's last line. CONTROL=1 starts the command after the restore.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    accept_first_digest(mesh, signers, epoch=2)
    replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    lines = [{"lineage": {"id": f"spare/{index:0>60}", "publicKey": Signer("").public_key}} for index in range(20000)]
    with open(path := f"{work_directory}/registry.jsonl", "w") as file:
        file.write("\n".join(map(json.dumps, lines + [build_epoch_line("eur", 2, signers)])))
    if IS_CONTROL:
        run_restore_with_confirmation(mesh, "--all")
    command = subprocess.Popen([QCMESH, "registry", "apply", "--yes", path, "--directory", mesh.directory], stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    print(command.stderr.readline())
    if not IS_CONTROL:
        run_restore_with_confirmation(mesh, "--all")
    print(command.communicate()[1][-300:], "exit status", command.returncode)
    return check_second_digest(mesh, signers, epoch=2)


run_rollback_variants(run_test)
