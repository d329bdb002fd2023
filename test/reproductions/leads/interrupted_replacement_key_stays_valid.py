#!/usr/bin/env python3
# `topology replace node-4` is killed after it has written the new directory, and is run again. A node then starts from the first run's directory.
# Expected: the second run revokes all earlier keys, so that node exits 78. CONTROL=1 lets the first run finish.
from rollback_support import *

MAX_ATTEMPT_COUNT = 30


def read_file(path):
    try:
        with open(path, "rb") as file:
            return file.read()
    except OSError:
        return None


def scenario(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    mesh.stop_nodes([4], signal.SIGTERM)
    node_book_path, admin_book_path = f"{mesh.directory}/nodes/node-4/address-book.bin", f"{mesh.directory}/admin/address-book.bin"
    for _ in range(MAX_ATTEMPT_COUNT):
        previous_book = read_file(admin_book_path)
        with subprocess.Popen([QCMESH, "topology", "replace", "node-4", "--directory", mesh.directory], stdout=subprocess.DEVNULL) as replacement:
            while not IS_CONTROL and replacement.poll() is None:
                if read_file(node_book_path) not in (None, previous_book):
                    replacement.kill()
        if IS_CONTROL or read_file(admin_book_path) == previous_book:
            break
    else:
        return None  # The address book is always written before the directory is complete.
    save_machines(mesh, [4], "first")
    mesh.run_command("topology", "replace", "node-4")
    if read_file(f"{mesh.directory}/first/node-4/key.pem") == read_file(f"{mesh.directory}/nodes/node-4/key.pem"):
        return None
    mesh.start_until_ready([4])
    mesh.stop_nodes([4], signal.SIGTERM)
    roll_back_machines(mesh, [4], "first")
    mesh.start_nodes([4])
    if mesh.wait_until_ready([4], 6):
        return "the key that the second `topology replace` replaced is still valid, and its node became a ready owner"
    print("exit statuses:", mesh.get_exit_statuses())


run_scenario(scenario)
