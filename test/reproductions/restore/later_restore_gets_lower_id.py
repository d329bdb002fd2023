#!/usr/bin/env python3
# One restore runs while the administrator's clock is 15 s ahead. Machines and admin/ are backed up. A second restore follows with a correct clock, and the disks are
# backed up. Once those 15 s have passed, everything returns to the first backup and is restored. Two nodes then start from the second backup of data/.
# Expected: they set their stores aside and refill (docs/operations.md: "A backup from before a restore ... may start again later"). CONTROL=1 keeps the clock correct.
from capacity.process_clock import set_clock_offset
from storage.anchor_support import *

CLOCK_OFFSET_SECONDS = 15
RETURNING_NODES = NODES[-int(os.environ.get("RETURNING_COUNT", 2)):]


def restore_with_clock_offset(mesh, clock_offset_seconds):
    for process in mesh.processes.values():  # The command cannot read the clock for its order before the nodes answer.
        process.send_signal(signal.SIGSTOP)
    command = subprocess.Popen([QCMESH, "restore", "--all", "--json", "--directory", mesh.directory], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    time.sleep(0.05)
    set_clock_offset(command, clock_offset_seconds)
    for process in mesh.processes.values():
        process.send_signal(signal.SIGCONT)
    return command.communicate()[0]


def restore_mesh(mesh, signers, clock_offset_seconds=0):
    output = restore_with_clock_offset(mesh, clock_offset_seconds) if clock_offset_seconds else run_restore_with_confirmation(mesh, "--all", "--json").stdout
    epoch = int(json.loads(output)["unusedEpoch"])
    print(f"unusedEpoch is {epoch / 1e6 - time.time():.1f} s ahead of the clock")
    mesh.apply_registry([build_epoch_line("eur", epoch, signers)])
    accept_first_digest(mesh, signers, epoch=epoch)
    return epoch


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    restore_mesh(mesh, signers, 0 if IS_CONTROL else CLOCK_OFFSET_SECONDS)
    end_time = time.monotonic() + CLOCK_OFFSET_SECONDS + 1
    save_stopped_machines(mesh, NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    restore_mesh(mesh, signers)
    mesh.create_snapshot(NODES, "erased")
    time.sleep(max(0, end_time - time.monotonic()))
    replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    restart_from_machines(mesh, NODES, "image")
    wait_after_rollback(mesh, NODES)
    epoch = restore_mesh(mesh, signers)
    mesh.stop_nodes(RETURNING_NODES)
    mesh.restore_snapshot(RETURNING_NODES, "erased")
    mesh.start_nodes(RETURNING_NODES)
    is_ready = mesh.wait_until_ready(NODES, 20)
    print(mesh.run_command("status", must_succeed=False).stdout, list_set_aside_nodes(mesh, NODES))
    print(describe_response(mesh.decide_certificate(0, sign_certificate("eur", epoch, 2, "first", signers[:7]))))
    if not is_ready:  # The first remedy in docs/operations.md, "Split view".
        mesh.stop_nodes(RETURNING_NODES)
        for node in RETURNING_NODES:
            mesh.replace_data(node, None)
        mesh.start_nodes(RETURNING_NODES)
        print("ready with empty disks:", mesh.wait_until_ready(NODES, 15))
    return check_second_digest(mesh, signers, epoch=epoch) or (None if is_ready else "nodes with a backup from before the last restore never become ready")


run_rollback_variants(run_test)
