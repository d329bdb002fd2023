#!/usr/bin/env python3
# Idle nodes get older anchors, and are killed before their next check. data/ is then rolled back.
# Expected: no second digest is accepted. CONTROL=1 keeps the anchors.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    save_stopped_machines(mesh, NODES, "image")
    accept_first_digest(mesh, signers)
    for node in NODES:
        mesh.processes[node].send_signal(signal.SIGSTOP)
        os.waitpid(mesh.processes[node].pid, os.WUNTRACED)
        if not IS_CONTROL:
            shutil.copyfile(f"{mesh.directory}/image/node-{node}/anchor.bin", f"{mesh.directory}/nodes/node-{node}/anchor.bin")
        mesh.stop_nodes([node])
        mesh.replace_data(node, f"{mesh.directory}/image/node-{node}/data")
    mesh.start_nodes(NODES)
    return check_second_digest(mesh, signers)


run_scenario(run_test)
