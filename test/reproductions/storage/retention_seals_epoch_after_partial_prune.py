#!/usr/bin/env python3
# Epoch 2 gets one trial acceptance, and the committee goes on in epoch 1. The operator seals and prunes the finished rounds of epoch 1, and retention runs.
# Expected: retention keeps epoch 1, which the committee used last, and within the age. CONTROL=1 seals those rounds without pruning them.
from harness import *


def check_live_epoch(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    for epoch in (1, 2):
        mesh.register_committee("eur", epoch, signers)
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "trial", signers), ACCEPT)
    time.sleep(9)
    for round_number in range(1, 6):
        mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "release", signers), ACCEPT)
    rounds = {"committee": "eur", "epoch": 1, "throughRound": 5}
    mesh.apply_registry([{"seal": rounds}] + ([] if os.environ.get("CONTROL") == "1" else [{"prune": rounds}]))
    time.sleep(2)
    result = mesh.run_command("registry", "prune", "--older-than", "8s")
    print(result.stdout, result.stderr)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 6, "release", signers))
    if response.get("verdict") != ACCEPT:
        return f"the next release of the live epoch gets {describe_response(response)}"


run_scenario(check_live_epoch)
