#!/usr/bin/env python3
# node-3 and node-4 voted for a gateway once, and have each restarted 33 times since. The gateway's last verdict is from the other three.
# After that verdict node-0 restarts 33 times, and node-1 and node-2 once. No disk is ever stale.
# Expected: no hold. CONTROL=1 restarts node-0 once.
from clients.client_support import Gateway
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")

    def accept_without(nodes, round_number):
        mesh.stop_nodes(nodes, signal.SIGTERM)
        certificate = sign_certificate("eur", 1, round_number, "first", signers[:7])
        require_condition(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, f"round {round_number}")
        mesh.start_until_ready(nodes)

    def restart_nodes(nodes, restart_count):
        for _ in range(restart_count):
            mesh.stop_nodes(nodes, signal.SIGTERM)
            mesh.start_until_ready(nodes)

    restart_nodes([3, 4], 1)  # The first cold start names the earlier incarnations.
    accept_without([0, 1], 1)
    accept_without([3, 4], 2)
    restart_nodes([3, 4], 33)
    accept_without([3, 4], 3)
    accept_without([3, 4], 4)
    restart_nodes([0], 1 if IS_CONTROL else 33)
    restart_nodes([1, 2], 1)
    mesh.stop_nodes([3, 4], signal.SIGTERM)
    responses = [gateway.verify_certificate(sign_certificate("eur", 1, 5, "first", signers[:7])) for _ in range(3)]
    print(describe_response(responses[-1]))
    if responses[-1].get("verdict") != ACCEPT:
        return "the gateway holds at a group whose disks were never stale"


run_scenario(run_test)
