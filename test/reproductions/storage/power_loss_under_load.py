#!/usr/bin/env python3
# The data and the anchors of six nodes are on two volumes, which lose power under load, at random moments and also during starts. Needs root.
# Expected: the group returns with no command, and has every acceptance. FILE_SYSTEMS selects the volumes' file systems.
from storage.journal_support import *


def run_on_file_system(work_directory, file_system):
    with contextlib.ExitStack() as stack:
        volumes = [create_volume(stack, work_directory, name, file_system) for name in ("anchors", "data")]
        mesh, signers = create_mesh_on_volumes(work_directory, *volumes)
        stack.callback(mesh.close_mesh)
        load = Load(mesh, signers)
        for _ in range(int(os.environ.get("LOSS_COUNT", 5))):
            with load:
                load.wait_for_acceptances(random.randrange(300))
                cut_power(mesh, volumes)
            mesh.start_nodes(OWNERS)
            time.sleep(random.uniform(0.02, 0.3))
            cut_power(mesh, volumes)
            mesh.start_until_ready(OWNERS)
        return load.check_acceptances()


def run_test(work_directory):
    for file_system in os.environ.get("FILE_SYSTEMS", "ext4 xfs").split():
        os.mkdir(directory := f"{work_directory}/{file_system}")
        if violation := run_on_file_system(directory, file_system):
            return f"on {file_system}, {violation}"


run_scenario(run_test)
