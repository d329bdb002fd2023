#!/usr/bin/env python3
# Four of six owners accept a digest. After a power loss, two of them stay dead, and a third starts from a machine image.
# The operator runs `resume`, which is false for that owner. Expected: the group decides, and refuses a second digest.
from open.scenario_support import *

OWNERS = range(6)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 6, replica_count=6, is_declared=False)
    mesh.stop_nodes([4, 5])
    mesh.processes[2].send_signal(signal.SIGSTOP)  # A restart would leave fences that reveal the image.
    time.sleep(0.05)
    save_machines(mesh, [2], "image")
    mesh.processes[2].send_signal(signal.SIGCONT)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(OWNERS)
    roll_back_machines(mesh, [2], "image")
    mesh.start_with_resume(OWNERS[2:])
    accept_first_digest(mesh, signers, 2, node=5)
    if (response := mesh.decide_certificate(5, sign_second_digest(signers), 15)).get("verdict") != REFUSE:
        return f"the second digest gets {describe_response(response)}"


run_scenario(run_test)
