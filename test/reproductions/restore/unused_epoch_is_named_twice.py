#!/usr/bin/env python3
# One restore runs while the administrator's clock is an hour ahead. Machines and admin/ are backed up after it. With correct clocks, they then
# return to that backup twice, and the operator registers the unusedEpoch that each `restore --all` prints, without --assume-unused-epochs.
# Expected: no key gets a second digest. CONTROL=1 keeps the clock correct.
from capacity.process_clock import set_clock_offset
from open.scenario_support import *


def restore_mesh(mesh, clock_offset_seconds=0):
    for process in mesh.processes.values():  # The command cannot read the clock for its order before the nodes answer.
        process.send_signal(signal.SIGSTOP)
    command = subprocess.Popen([QCMESH, "restore", "--all", "--json", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(0.05)
    if clock_offset_seconds:
        set_clock_offset(command, clock_offset_seconds)
    for process in mesh.processes.values():
        process.send_signal(signal.SIGCONT)
    return int(json.loads(command.communicate()[0])["unusedEpoch"])


def register_epoch(mesh, epoch, signers):
    mesh.run_command("registry", "apply", "-", input_text=json.dumps(build_epoch_line("eur", epoch, signers)))


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    register_epoch(mesh, restore_mesh(mesh, 0 if IS_CONTROL else 3600), signers)
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    epochs = []
    for attempt in range(2):
        replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
        restart_from_machines(mesh, NODES, "image")
        mesh.wait_until_ready(NODES)
        epochs.append(restore_mesh(mesh))
        register_epoch(mesh, epochs[-1], signers)
        if attempt == 0:
            accept_first_digest(mesh, signers, epoch=epochs[0])
    print("unusedEpoch:", epochs)
    return check_second_digest(mesh, signers, epoch=epochs[0])


run_scenario(run_test)
