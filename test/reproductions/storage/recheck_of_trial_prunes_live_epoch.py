#!/usr/bin/env python3
# Epochs 1 to 6 are registered ahead. Epoch 5 has one trial release, the committee then works in epoch 1, and is idle for the age. A service re-checks the trial.
# Expected: retention keeps epoch 1, which the committee used last, and its later epochs. CONTROL=1 omits the re-check.
from harness import *

AGE_SECONDS = 3


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    for epoch in range(1, 7):
        mesh.register_committee("eur", epoch, signers)
    trial = sign_certificate("eur", 5, 1, "trial", signers[:7])
    mesh.require_verdict(0, trial, ACCEPT)
    time.sleep(2)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    time.sleep(AGE_SECONDS + 1)
    if os.environ.get("CONTROL") != "1":
        mesh.require_verdict(0, trial, ACCEPT)
    result = mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s")
    print(result.stderr + result.stdout)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 2, "second", signers[:7]))
    if response.get("verdict") != ACCEPT:
        return f"retention pruned the epoch that the committee used last; its next release gets {describe_response(response)}"


run_scenario(scenario)
