#!/usr/bin/env python3
# Another file fills the volume of all six anchors under load. The load goes on for several laps of each journal, and the machines then lose power. Needs root.
# Expected (docs/storage.md, "Full anchor volume"): commits and starts need no space, so the group decides, and keeps every acceptance.
from storage.journal_support import *


def run_test(work_directory):
    with contextlib.ExitStack() as stack:
        volume = create_volume(stack, work_directory, "anchors", os.environ.get("FILE_SYSTEM", "ext4"))
        mesh, signers = create_mesh_on_volumes(work_directory, volume)
        stack.callback(mesh.close_mesh)
        load = Load(mesh, signers)
        with load:
            fill_free_space(volume.mount_point)
            load.wait_for_acceptances(1500)
            cut_power(mesh, [volume])
        fill_free_space(volume.mount_point)
        mesh.start_until_ready(OWNERS)
        with load:
            load.wait_for_acceptances(300)
        return load.check_acceptances()


run_scenario(run_test)
