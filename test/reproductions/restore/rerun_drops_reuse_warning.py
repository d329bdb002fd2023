#!/usr/bin/env python3
# Whole machines are rolled back, a false `resume` follows, and an outdated copy of admin/ registers epoch 2 again, which accepts a second digest. `restore --all` from the
# current copy is killed after its seal, and a plain `restore` finishes it. Expected: a run names epoch 2 as registered twice, so that the operator reconciles it.
# CONTROL=1 omits the kill. RERUN_ARGUMENTS=--all repeats the same command.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/other/admin")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    accept_first_digest(mesh, signers, epoch=2)
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    run_in_directory(f"{work_directory}/other", "registry", "apply", "--yes", "-", lines=[{"lineage": {"id": "spare"}}, build_epoch_line("eur", 2, signers)])
    print(check_second_digest(mesh, signers, epoch=2))
    errors = ""
    if not IS_CONTROL:
        command = subprocess.Popen([QCMESH, "restore", "--all", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        for line in command.stderr:
            errors += line
            if line.startswith("Sealing"):
                mesh.stop_nodes([4])  # The command waits for this node after the seal.
                break
        require_condition(lambda: mesh.get_status(0).get("ready"), "the seal")
        command.kill()
        errors += command.stderr.read()
        if command.wait() == 0:
            raise RuntimeError("setup: the restore finished before the kill")
        mesh.start_until_ready([4])
        mesh.wait_until_ready(NODES)
    result = mesh.run_command("restore", *(["--all"] if IS_CONTROL else os.environ.get("RERUN_ARGUMENTS", "").split()))
    print(errors, "--- last run", result.stderr, result.stdout, sep="\n")
    if "both before and after a rollback" not in errors + result.stderr + result.stdout:
        return "no run says that eur/2, which accepted two digests, was registered twice"


run_rollback_variants(run_test, FALSE_RESUME_ONLY)
