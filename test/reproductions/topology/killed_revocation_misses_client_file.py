#!/usr/bin/env python3
"""`identity revoke NODE` is killed after it has written admin/address-book.bin. The rerun exits 0 without writing client/revoked-nodes.json. CONTROL=1 omits the kill."""
from open.scenario_support import *


def scenario(work_directory):
    mesh, _ = start_mesh(work_directory)
    arguments, book_path = ("identity", "revoke", "node-4", "--force"), f"{mesh.directory}/admin/address-book.bin"
    if not IS_CONTROL:
        inode = os.stat(book_path).st_ino
        process = subprocess.Popen([QCMESH, *arguments, "--directory", mesh.directory])
        while os.stat(book_path).st_ino == inode:
            if process.poll() is not None:
                raise RuntimeError("setup: the command ended before the kill")
        process.kill()
        process.wait()
    print(mesh.run_command(*arguments).stdout)
    if not os.path.exists(f"{mesh.directory}/client/revoked-nodes.json"):
        return "node-4 is revoked, but client/revoked-nodes.json does not exist"


run_scenario(scenario)
