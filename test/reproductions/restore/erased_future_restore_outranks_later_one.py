#!/usr/bin/env python3
# Trigger: a restore runs while all clocks are two hours ahead, and the disks are backed up. The clocks are corrected. All machines and admin/ return to
# a backup from before that restore, and are restored. Two nodes then start from the disks of the erased restore.
# Expected: they set their stores aside and refill, and the group keeps deciding (docs/operations.md: "A backup from before a restore ... may start again later").
# Cause: a restore's ID is its time, so the erased restore outranks the later one. The anchors are undeclared, so they return with the machines.
# CONTROL=1 keeps the clocks correct.
from capacity.process_clock import set_clock_offset
from storage.anchor_support import *

CLOCK_OFFSET_SECONDS = 0 if IS_CONTROL else 2 * 3600
RETURNING_NODES = NODES[-2:]


def restore_with_clock_offset(mesh):
    for process in mesh.processes.values():
        set_clock_offset(process, CLOCK_OFFSET_SECONDS)
        process.send_signal(signal.SIGSTOP)  # The command cannot read the clock for its order before the nodes answer.
    command = subprocess.Popen([QCMESH, "restore", "--all", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    time.sleep(0.05)
    set_clock_offset(command, CLOCK_OFFSET_SECONDS)
    for process in mesh.processes.values():
        process.send_signal(signal.SIGCONT)
    error_output = command.communicate()[1]
    if command.returncode != 0:
        raise RuntimeError(f"setup: `restore` exited with status {command.returncode}: {error_output}")


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    restore_with_clock_offset(mesh)
    mesh.create_snapshot(NODES, "erased")

    replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    restart_from_machines(mesh, NODES, "image")
    require_hold(mesh, NODES)
    epoch = int(json.loads(run_restore_with_confirmation(mesh, "--all", "--json").stdout)["unusedEpoch"])
    mesh.register_committee("eur", epoch, signers)
    accept_first_digest(mesh, signers, epoch=epoch)

    mesh.stop_nodes(RETURNING_NODES)
    mesh.restore_snapshot(RETURNING_NODES, "erased")
    mesh.start_nodes(RETURNING_NODES)
    if not mesh.wait_until_ready(NODES):
        print(mesh.run_command("status", must_succeed=False).stdout)
        return f"expected five ready nodes after two have started from the disks of an erased restore; got {mesh.describe_nodes(NODES)}"
    accept_first_digest(mesh, signers, round_number=2, epoch=epoch)
    return check_refusal(mesh, signers, epoch=epoch)


run_rollback_variants(run_test, ["undeclared"])
