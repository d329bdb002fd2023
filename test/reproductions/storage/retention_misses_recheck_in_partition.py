#!/usr/bin/env python3
"""A group that is cut off from the registry accepts re-checks of an epoch whose successor it does not know.

Expected: retention keeps an epoch with an acceptance or a re-check within the age (REG-13).
"""
from open.scenario_support import *

AGE_SECONDS = 12


def check_retention(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 10, use_proxy=True), create_signers("eur")
    mesh.start_until_ready(range(10))
    mesh.register_committee("eur", 1, signers)
    wait_for_registry(mesh, range(10))
    release = sign_certificate("eur", 1, mesh.find_round("eur", 1, 1), "first", signers)
    mesh.require_verdict(5, release, ACCEPT)
    if not os.environ.get("CONTROL"):
        mesh.isolate_nodes(range(5, 10))
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    for round_number in range(1, 100):
        if "node-0" in mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 2, "round": round_number}).get("owners", []):
            break
    accept_first_digest(mesh, signers, round_number, epoch=2)
    time.sleep(AGE_SECONDS + 1)
    mesh.require_verdict(5, release, ACCEPT)
    recheck_time = time.monotonic()
    mesh.isolate_nodes([])
    wait_for_registry(mesh, range(10))
    print(mesh.run_command("registry", "prune", "--yes", "--older-than", f"{AGE_SECONDS}s").stdout)
    elapsed_seconds = time.monotonic() - recheck_time
    if elapsed_seconds >= AGE_SECONDS - 1:
        raise RuntimeError(f"setup: retention ended {elapsed_seconds:.1f} s after the re-check, expected under {AGE_SECONDS - 1} s")
    response = mesh.decide_certificate(5, release, 15)
    if response.get("verdict") == REFUSE:
        return f"--older-than {AGE_SECONDS}s pruned an epoch {elapsed_seconds:.1f} s after its last accept: {describe_response(response)}"


run_scenario(check_retention)
