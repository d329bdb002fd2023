#!/usr/bin/env python3
# A group is stopped cleanly. Its XFS anchor volume is mounted again from another loop device, with the option inode32. Needs root.
# Expected: the journals are intact, so the group returns with no command. CONTROL=1 keeps the default, inode64.
from storage.journal_support import *


def run_test(work_directory):
    with contextlib.ExitStack() as stack:
        volume = create_volume(stack, work_directory, "anchors", "xfs")
        mesh, signers = create_mesh_on_volumes(work_directory, volume)
        stack.callback(mesh.close_mesh)
        with Load(mesh, signers) as load:
            pass
        mesh.stop_nodes(OWNERS, signal.SIGTERM)
        old_device = os.stat(volume.mount_point).st_dev
        volume.unmount_image()
        create_volume(stack, work_directory, "other")  # It takes the free loop device.
        subprocess.run(["mount", "-o", "loop" if os.environ.get("CONTROL") else "loop,inode32", volume.image_path, volume.mount_point], check=True)
        volume.is_mounted = True
        print(f"device numbers: {old_device} and {os.stat(volume.mount_point).st_dev}")
        mesh.start_nodes(OWNERS)
        return load.check_acceptances()


run_scenario(run_test)
