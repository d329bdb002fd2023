#!/usr/bin/env python3
# The anchor volume of a group is frozen for 4 s under load, as for a snapshot. A supervisor kills the unresponsive nodes, and starts them after the thaw. Needs root.
# Expected: the journals are intact, so the group returns with no command and with every acceptance.
# CONTROL=1 freezes the volume for 0.5 s. FILE_SYSTEM=xfs selects another file system.
from storage.journal_support import *

FREEZE_SECONDS = 0.5 if os.environ.get("CONTROL") else 4


def run_test(work_directory):
    with contextlib.ExitStack() as stack:
        volume = create_volume(stack, work_directory, "anchors", os.environ.get("FILE_SYSTEM", "ext4"))
        mesh, signers = create_mesh_on_volumes(work_directory, volume)
        stack.callback(mesh.close_mesh)
        with Load(mesh, signers) as load:
            subprocess.run(["fsfreeze", "--freeze", volume.mount_point], check=True)
            try:
                time.sleep(FREEZE_SECONDS)
                for process in mesh.processes.values():
                    process.kill()
            finally:
                subprocess.run(["fsfreeze", "--unfreeze", volume.mount_point], check=True)
            mesh.stop_nodes(OWNERS)
        mesh.start_nodes(OWNERS)
        return load.check_acceptances()


run_scenario(run_test)
