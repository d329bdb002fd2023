#!/usr/bin/env python3
# Group 0's machines are rolled back. Of the three witnesses that have its later reports, one has lost its disk and two boot 5 s late.
# Expected: group 0 holds. CONTROL=1 leaves that witness its disk.
from rollback_support import *


def scenario(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh", 10), range(10), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    round_number = mesh.find_round("eur", 1, 0)
    time.sleep(1)
    mesh.stop_nodes([8, 9], signal.SIGTERM)
    for node in range(5):
        mesh.processes[node].send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        save_machines(mesh, [node], "image")
        mesh.processes[node].send_signal(signal.SIGCONT)
    mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "first", signers[:7]), ACCEPT)
    time.sleep(8)

    mesh.stop_nodes(nodes, signal.SIGTERM)
    roll_back_machines(mesh, range(5), "image")
    if not IS_CONTROL:
        mesh.replace_data(7, None)
    mesh.start_nodes([0, 1, 2, 3, 4, 7, 8, 9])
    time.sleep(5)
    mesh.start_nodes([5, 6])
    if not mesh.is_declared:
        require_hold(mesh, [5, 6, 8, 9])
        mesh.resume_groups("--group", 1)
    if not mesh.wait_until_ready(range(5, 10)):
        raise RuntimeError("group 1 is not ready")
    require_hold(mesh, range(5))
    status = mesh.run_command("status", must_succeed=False)
    second = mesh.decide_certificate(0, sign_certificate("eur", 1, round_number, "second", signers[:7]))
    print(f"status exits {status.returncode}; second digest: {describe_response(second)}")
    if second.get("verdict") == ACCEPT:
        return "group 0 accepted a second digest"


run_with_both_anchor_settings(scenario)
