#!/usr/bin/env python3
"""A gateway gets an acceptance, and re-checks an older one. All machines then return to images from between the two.
The gateway must not accept a second digest for its latest new acceptance. CONTROL=1 omits the re-check."""
from client_support import *


def run_rollback(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock")

    def require_acceptance(round_number):
        certificate = sign_certificate("eur", 1, round_number, "a", signers[:7])
        if not wait_until(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, 15):
            raise RuntimeError(f"setup: round {round_number} was not accepted")

    require_acceptance(1)
    mesh.stop_nodes(range(5), signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{directory}/images")
    mesh.start_until_ready(range(5))
    for round_number in [2] if IS_CONTROL else [2, 1]:
        require_acceptance(round_number)
    mesh.stop_nodes(range(5))
    shutil.rmtree(f"{mesh.directory}/nodes")
    shutil.copytree(f"{directory}/images", f"{mesh.directory}/nodes")
    mesh.start_until_ready(range(5))
    responses = [gateway.verify_certificate(sign_certificate("eur", 1, 2, "b", signers[4:])) for _ in range(2)]
    print(describe_response(responses[-1]))
    if any(response.get("verdict") == ACCEPT for response in responses):
        return "one gateway accepted two digests for round 2, and raised no alarm"


run_scenario(run_rollback)
