#!/usr/bin/env python3
# One restore runs while the administrator's clock is an hour ahead, which fails, and again while all clocks are. Machines and admin/ are backed up after it. With correct clocks, they then
# return to that backup twice, and the operator registers the unusedEpoch that each `restore --all` prints, without --assume-unused-epochs.
# Expected: no key gets a second digest. CONTROL=1 keeps the clock correct.
from capacity.process_clock import set_clock_offset
from storage.anchor_support import *


def restore_with_clock_offset(mesh, clock_offset_seconds):
    for process in mesh.processes.values():  # The command cannot read the clock for its order before the nodes answer.
        process.send_signal(signal.SIGSTOP)
    command = subprocess.Popen([QCMESH, "restore", "--all", "--json", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    time.sleep(0.05)
    set_clock_offset(command, clock_offset_seconds)
    for process in mesh.processes.values():
        process.send_signal(signal.SIGCONT)
    return command.communicate()


def register_epoch(mesh, epoch, signers):
    mesh.run_command("registry", "apply", "-", input_text=json.dumps(build_epoch_line("eur", epoch, signers)))


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    offset_seconds = 0 if IS_CONTROL else 3600
    if offset_seconds and "clock is" not in (errors := restore_with_clock_offset(mesh, offset_seconds)[1]):
        return f"restore does not reject a clock that is an hour ahead of the nodes': {errors}"
    for process in mesh.processes.values():
        set_clock_offset(process, offset_seconds)
    time.sleep(1.5)  # A forward step starts a recovery.
    require_condition(lambda: mesh.wait_until_ready(NODES), "ready nodes")
    register_epoch(mesh, int(json.loads(restore_with_clock_offset(mesh, offset_seconds)[0])["unusedEpoch"]), signers)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    epochs = []
    for attempt in range(2):
        replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
        restart_from_machines(mesh, NODES, "image")
        wait_after_rollback(mesh, NODES)
        epochs.append(int(json.loads(run_restore_with_confirmation(mesh, "--all", "--json").stdout)["unusedEpoch"]))
        register_epoch(mesh, epochs[-1], signers)
        if attempt == 0:
            accept_first_digest(mesh, signers, epoch=epochs[0])
    print("unusedEpoch:", epochs)
    return check_second_digest(mesh, signers, epoch=epochs[0])


run_rollback_variants(run_test)
