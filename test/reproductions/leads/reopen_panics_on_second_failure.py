#!/usr/bin/env python3
# A running node's anchor directory is replaced by a copy that another process has locked. While the node waits for that lock to reopen, its MANIFEST is deleted.
# Expected: the node retries, and is ready once the lock is released. CONTROL=1 deletes nothing.
import fcntl
from rollback_support import *


def scenario(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    anchor_directory = mesh.get_anchor_directory(0)

    def read_log():
        with open(f"{mesh.directory}/node-0.log") as file:
            return file.read()

    locked = os.open(shutil.copytree(anchor_directory, f"{anchor_directory}.new"), os.O_RDONLY)
    fcntl.flock(locked, fcntl.LOCK_EX)
    os.rename(anchor_directory, f"{anchor_directory}.old")
    os.rename(f"{anchor_directory}.new", anchor_directory)
    if not wait_until(lambda: "storage failed" in read_log(), 15):
        raise RuntimeError("setup: the node did not notice the replaced anchor directory")
    if not wait_until(lambda: "another process may be using" in read_log(), 15):
        raise RuntimeError("setup: no reopen failed on the lock")
    if not IS_CONTROL:
        os.remove(f"{mesh.get_data_directory(0)}/MANIFEST")
    time.sleep(4)
    os.close(locked)
    if not mesh.wait_until_ready([0], 10):
        print(read_log()[-2500:])
        return f"node-0 is not ready; exit statuses {mesh.get_exit_statuses()}; nil dereference in its log: {'nil pointer' in read_log()}"


run_scenario(scenario)
