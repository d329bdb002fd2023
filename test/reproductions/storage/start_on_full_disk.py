#!/usr/bin/env python3
# node-4 starts on a full volume. Needs root.
# Expected: it reports its status, as it does when the volume fills while it runs. CONTROL=1 leaves the space free.
from open.scenario_support import *


def run_test(work_directory):
    mesh, _ = start_mesh(work_directory)
    mesh.stop_nodes([4], signal.SIGTERM)
    with mount_small_volume(mesh, 4) as volume:
        if not IS_CONTROL:
            fill_volume(volume)
        mesh.start_nodes([4])
        if not wait_until(lambda: "nodeId" in mesh.get_status(4), 10):
            return f"node-4 has no status after 10 s: {mesh.get_status(4)}"


run_scenario(run_test)
