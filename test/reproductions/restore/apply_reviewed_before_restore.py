#!/usr/bin/env python3
# Machines and admin/ return to a backup from before epoch 2. `registry apply` of epoch 2 waits at its question about a late parent while
# `restore --all` runs, and the operator then answers. Expected: no second digest without --assume-unused-epochs. CONTROL=1 starts it after the restore.
import pty
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    lines = [{"lineage": {"id": "snapshot"}}] + [{"lineage": {"id": signer.id, "parents": ["snapshot"]}} for signer in (signers[0], signers[10])]
    with open(path := f"{work_directory}/registry.jsonl", "w") as file:
        file.write("\n".join(map(json.dumps, lines + [build_epoch_line("eur", 2, signers)])))
    mesh.run_command("registry", "apply", "--yes", path)
    accept_first_digest(mesh, signers, epoch=2)
    replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    if IS_CONTROL:
        run_restore_with_confirmation(mesh, "--all")
    controller, terminal = pty.openpty()
    command = subprocess.Popen([QCMESH, "registry", "apply", path, "--directory", mesh.directory], stdin=terminal, stdout=terminal, stderr=terminal)
    print(os.read(controller, 4096).decode())
    time.sleep(2)
    if not IS_CONTROL:
        run_restore_with_confirmation(mesh, "--all")
    os.write(controller, b"y\n")
    print("exit status", command.wait(), os.read(controller, 4096).decode())
    return check_second_digest(mesh, signers, epoch=2)


run_rollback_variants(run_test)
