#!/usr/bin/env python3
"""Trigger: an idle committee still uses epoch 1. A certificate of epoch 2 was only ever held, while three owners were down.
One of those owners is stopped again when retention runs.
Expected: retention keeps epoch 1, because its successor has had no acceptance.
CONTROL=1 keeps all owners running during retention.
"""
import os, signal, time
from harness import ACCEPT, HOLD, Mesh, create_signers, describe_response, run_scenario, sign_certificate

IS_CONTROL = os.environ.get("CONTROL") == "1"
AGE_SECONDS = 3


def prune_idle_committee(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 6), create_signers("bank")
    mesh.start_until_ready(range(6))
    for epoch in (1, 2):
        mesh.register_committee("eur", epoch, signers)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "release", signers), ACCEPT)
    mesh.stop_nodes([3, 4, 5], signal.SIGTERM)
    if mesh.verify_certificate(0, sign_certificate("eur", 2, 1, "trial", signers)).get("verdict") != HOLD:
        raise RuntimeError("setup: three owners do not hold")
    mesh.start_until_ready([3, 4, 5])
    time.sleep(AGE_SECONDS + 2)
    if not IS_CONTROL:
        mesh.stop_nodes([5], signal.SIGTERM)
    result = mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s", must_succeed=False)
    print(result.returncode, result.stdout, result.stderr)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 2, "release", signers))
    if response.get("verdict") != ACCEPT:
        return f"expected epoch 1 to stay open, because epoch 2 has accepted nothing, but got {describe_response(response)}"


run_scenario(prune_idle_committee)
