#!/usr/bin/env python3
# A restore fails after its seal. Machines and admin/ are backed up, the rerun names an epoch, and it goes into use. Within the hour everything returns
# to that backup, and a plain `restore` runs, or `restore --all` if the nodes offer `resume`. Expected: no second digest in the epoch that it names. CONTROL=1 passes --all.
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    with open("/dev/full", "w") as output:
        subprocess.run([QCMESH, "restore", "--all", "--json", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=output, stderr=subprocess.DEVNULL)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")

    def restore_and_register(*arguments):
        epoch = int(json.loads(run_restore_with_confirmation(mesh, "--json", *arguments).stdout)["unusedEpoch"])
        mesh.run_command("registry", "apply", "-", input_text=json.dumps(build_epoch_line("eur", epoch, signers)))
        return epoch

    accept_first_digest(mesh, signers, epoch=(epoch := restore_and_register()))
    replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    restore_and_register(*["--all"] * (IS_CONTROL or mesh.get_status(0).get("needsResume", False)))
    return check_second_digest(mesh, signers, epoch=epoch)


run_rollback_variants(run_test)
