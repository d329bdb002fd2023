#!/usr/bin/env python3
# `topology replace node-4` is killed after it has written the new directory. The clock then steps back by a minute, and the command is run again.
# Expected (OPS-24): the second run revokes all earlier keys, so a node from the first run's directory exits 78. CONTROL=1 omits the step.
import fcntl
from open.scenario_support import *
from capacity.process_clock import set_clock_offset


def read_file(path):
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return file.read()


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    mesh.stop_nodes([4], signal.SIGTERM)
    command = [QCMESH, "topology", "replace", "node-4", "--directory", mesh.directory]
    node_book_path, admin_book_path = f"{mesh.directory}/nodes/node-4/address-book.bin", f"{mesh.directory}/admin/address-book.bin"
    for _ in range(30):
        previous_book = read_file(admin_book_path)
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as replacement:
            while replacement.poll() is None:
                if read_file(node_book_path) not in (None, previous_book):
                    replacement.kill()
        if read_file(admin_book_path) == previous_book:
            break
    else:
        raise RuntimeError("setup: no run was interrupted")
    save_machines(mesh, [4], "first")
    with open(f"{mesh.directory}/admin/command.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        replacement = subprocess.Popen(command, stdout=subprocess.DEVNULL)
        time.sleep(0.3)
        set_clock_offset(replacement, 0 if IS_CONTROL else -60)
    if replacement.wait():
        raise RuntimeError("setup: the second run failed")
    mesh.start_until_ready([4])
    print("second key:", mesh.get_status(4)["keyGeneration"])
    if "nodeId" in mesh.call_method(0, "GetStatus", {}, tls_context=mesh.load_tls_context(f"{work_directory}/mesh/first/node-4")):
        return "node-0 admits the key of the interrupted run"


run_scenario(run_test)
