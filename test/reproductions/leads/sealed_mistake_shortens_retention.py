#!/usr/bin/env python3
# A mistyped epoch 999 is used once and sealed. Epoch 2 is current and idle for longer than the retention age; epoch 3 is registered and used, and `registry prune` runs at once.
# Expected: epoch 2 was superseded seconds ago, so it stays open. CONTROL=1 registers no epoch 999.
from rollback_support import *

AGE_SECONDS = 8


def scenario(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    if not IS_CONTROL:
        mesh.register_committee("eur", 999, signers)
        mesh.require_verdict(0, sign_certificate("eur", 999, 1, "first", signers[:7]), ACCEPT)
        mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 999}}])
    mesh.register_committee("eur", 2, signers)
    certificate = sign_certificate("eur", 2, 1, "first", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    time.sleep(AGE_SECONDS + 1)
    mesh.register_committee("eur", 3, signers)
    mesh.require_verdict(0, sign_certificate("eur", 3, 1, "first", signers[:7]), ACCEPT)
    result = mesh.run_command("registry", "prune", "--older-than", f"{AGE_SECONDS}s", must_succeed=False)
    print(f"exit status {result.returncode}: {result.stdout}{result.stderr}")
    response = mesh.decide_certificate(0, certificate)
    print("accepted certificate of epoch 2:", describe_response(response))
    if response.get("verdict") != ACCEPT:
        return f"`registry prune --older-than {AGE_SECONDS}s` sealed and pruned an epoch that had just been superseded"


run_scenario(scenario)
