#!/usr/bin/env python3
# Every machine returns to an image from before an acceptance, anchors included.
# Expected: no second digest is accepted. CONTROL=1 rolls back data/ only.
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    for node in NODES if IS_CONTROL else []:
        shutil.copy(f"{mesh.directory}/nodes/node-{node}/anchor.bin", f"{mesh.directory}/image/node-{node}")
    restart_from_machines(mesh, NODES, "image")
    return check_second_digest(mesh, signers)


run_scenario(run_test)
