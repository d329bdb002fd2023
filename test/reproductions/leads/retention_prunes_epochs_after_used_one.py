#!/usr/bin/env python3
# Epochs 100, 200 and 300 are registered. Epoch 100 stops being used, and an interim epoch 101 replaces it, as after an equivocation. It has an acceptance within the age.
# Expected (REG-13): retention keeps epoch 101 and its committee's later epochs. CONTROL=1 registers epoch 101 together with the others. Real times, age 6 s.
from rollback_support import *

AGE_SECONDS = 6


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 100, signers)
    mesh.apply_registry([build_epoch_line("eur", epoch, signers) for epoch in ([101] if IS_CONTROL else []) + [200, 300]])
    mesh.require_verdict(0, sign_certificate("eur", 100, 1, "release", signers[:7]), ACCEPT)
    time.sleep(AGE_SECONDS * 0.6)
    mesh.apply_registry([build_epoch_line("eur", 101, signers)])
    time.sleep(AGE_SECONDS * 0.1)
    for round_number in range(3):  # The committee is never idle for AGE_SECONDS.
        mesh.require_verdict(0, sign_certificate("eur", 101, round_number, "release", signers[:7]), ACCEPT)
        time.sleep(AGE_SECONDS * 0.13)
    result = mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s")
    print(result.stderr + result.stdout)
    response = mesh.decide_certificate(0, sign_certificate("eur", 200, 1, "release", signers[:7]))
    if response.get("verdict") != ACCEPT:
        return f"epoch 101 is in use, but the first certificate of the coming epoch 200 gets {describe_response(response)}"


run_scenario(scenario)
