#!/usr/bin/env python3
# A running node's anchor is replaced by a copy that another process has locked. While the node waits for that lock to reopen, its MANIFEST is deleted.
# Expected: the node retries, and is ready once the lock is released. CONTROL=1 deletes nothing.
import fcntl
from rollback_support import *


def scenario(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    anchor_path = f"{mesh.directory}/nodes/node-0/anchor.bin"

    def read_log():
        with open(f"{mesh.directory}/node-0.log") as file:
            return file.read()

    with open(shutil.copy(anchor_path, f"{anchor_path}.new")) as locked:
        fcntl.flock(locked, fcntl.LOCK_EX)
        os.rename(locked.name, anchor_path)
        if not wait_until(lambda: "storage failed" in read_log(), 15):
            raise RuntimeError("the node did not notice the anchor")
        time.sleep(2.7)  # The reopen begins after 2.1 s, and waits 3 s for the lock.
        if not IS_CONTROL:
            os.remove(f"{mesh.get_data_directory(0)}/MANIFEST")
        time.sleep(4)
    if not mesh.wait_until_ready([0], 10):
        print(read_log()[-2500:])
        return f"node-0 is not ready; exit statuses {mesh.get_exit_statuses()}; nil dereference in its log: {'nil pointer' in read_log()}"


run_scenario(scenario)
