#!/usr/bin/env python3
# A gateway gets an acceptance and re-checks an older one. All machines return to live images from between the two, and start nine times before its next call.
# Expected: every start holds, and the gateway accepts no second digest, also after `restore --all`.
from clients.gateway_rollback_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    accept_round = lambda round_number: require_acceptance(gateway, sign_certificate("eur", 1, round_number, "first", signers[:7]))
    accept_round(1)
    time.sleep(1)
    for process in mesh.processes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    save_machines(mesh, NODES, "image")
    for process in mesh.processes.values():
        process.send_signal(signal.SIGCONT)
    accept_round(2)
    accept_round(1)
    restart_from_machines(mesh, NODES, "image")
    for _ in range(8):
        require_hold(mesh, NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_nodes(NODES)
    certificates = [sign_second_digest(signers, 2)]
    return check_gateway_hold(mesh, NODES, gateway, certificates) or check_gateway_restore(mesh, gateway, certificates, signers)


run_with_both_anchor_settings(run_test)
