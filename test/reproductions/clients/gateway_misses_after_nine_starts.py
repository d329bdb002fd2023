#!/usr/bin/env python3
# A gateway gets an acceptance and re-checks an older one. All machines return to live images from between the two, and start nine times before its next call.
# Expected: the gateway accepts no second digest. CONTROL=1 starts them eight times.
from clients.client_support import Gateway
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")

    def require_acceptance(round_number):
        certificate = sign_certificate("eur", 1, round_number, "first", signers[:7])
        require_condition(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, f"round {round_number}")

    require_acceptance(1)
    time.sleep(1)
    for process in mesh.processes.values():
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    save_machines(mesh, NODES, "image")
    for process in mesh.processes.values():
        process.send_signal(signal.SIGCONT)
    require_acceptance(2)
    require_acceptance(1)
    restart_from_machines(mesh, NODES, "image")
    mesh.wait_until_ready(NODES)
    for _ in range(7 if IS_CONTROL else 8):
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_until_ready(NODES)
    responses = [gateway.verify_certificate(sign_second_digest(signers, 2)) for _ in range(3)]
    print(describe_response(responses[-1]))
    if any(response.get("verdict") == ACCEPT for response in responses):
        return "one gateway accepted two digests for round 2, and raised no alarm"


run_scenario(run_test)
