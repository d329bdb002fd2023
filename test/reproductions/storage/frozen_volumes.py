#!/usr/bin/env python3
# Under load, fsfreeze freezes the volume of all six anchors, and later that of all six data/, each until the group stops deciding. The machines then lose power. Needs root.
# Expected: nodes answer GetStatus meanwhile, frozen anchors acknowledge nothing, and the group returns with no command and with every acceptance.
from storage.journal_support import *


@contextlib.contextmanager
def freeze_volume(volume):
    if not os.path.ismount(volume.mount_point):  # fsfreeze would freeze the enclosing file system.
        raise RuntimeError(f"setup: {volume.mount_point} is not a mount point")
    subprocess.run(["fsfreeze", "--freeze", volume.mount_point], check=True)
    try:
        yield
    finally:
        subprocess.run(["fsfreeze", "--unfreeze", volume.mount_point], check=True)


def is_stalled(load):
    count = len(load.accepted_rounds)
    time.sleep(3)
    return len(load.accepted_rounds) == count


def run_test(work_directory):
    with contextlib.ExitStack() as stack:
        volumes = [create_volume(stack, work_directory, name) for name in ("anchors", "data")]
        mesh, signers = create_mesh_on_volumes(work_directory, *volumes)
        stack.callback(mesh.close_mesh)
        with Load(mesh, signers) as load:
            for volume in volumes:
                with freeze_volume(volume):
                    first_round = next(load.rounds)
                    if not wait_until(lambda: is_stalled(load), 120):
                        raise RuntimeError(f"setup: the group still decides while {volume.mount_point} is frozen")
                    if volume is volumes[0] and max(load.accepted_rounds) > first_round:
                        return "a certificate was accepted while all journals were frozen"
                    if silent_nodes := [node for node in OWNERS if "nodeId" not in mesh.get_status(node)]:
                        return f"nodes {silent_nodes} do not answer while {volume.mount_point} is frozen"
                load.wait_for_acceptances(20)
            cut_power(mesh, volumes)
        mesh.start_nodes(OWNERS)
        return load.check_acceptances()


run_scenario(run_test)
