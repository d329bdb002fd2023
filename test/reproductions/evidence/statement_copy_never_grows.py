#!/usr/bin/env python3
# Three owners have saved 900 certificates of one signature for pruned keys, and then a committee's first digest.
# Their links have a round trip of 220 ms and no bandwidth limit. Each disk is replaced, a minute apart, as the README advises.
# Expected (DUR-04, VER-12): the second digest becomes evidence. CONTROL=1 gives the 900 certificates seven signatures each.
from evidence.delayed_mesh import DelayedMesh
from open.scenario_support import *

OWNERS, FILLER_COUNT = range(3), 900


def run_test(work_directory):
    mesh = DelayedMesh(f"{work_directory}/mesh", 3, 3, use_proxy=True)
    signers, filler_signers = create_signers("eur"), create_signers("usd")
    mesh.start_until_ready(OWNERS)
    mesh.register_committee("eur", 1, signers)
    mesh.register_committee("usd", 1, filler_signers)
    mesh.apply_registry([{kind: {"committee": name, "epoch": 1, "throughRound": 10**6}} for name in ("eur", "usd") for kind in ("seal", "prune")])
    wait_for_registry(mesh, OWNERS)
    for round_number in range(1, FILLER_COUNT + 1):
        mesh.require_verdict(0, sign_certificate("usd", 1, round_number, "filler", filler_signers[:7 if IS_CONTROL else 1]), REFUSE)
    time.sleep(2)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), REFUSE)
    time.sleep(2)
    mesh.delay_seconds = 0.11
    for node in OWNERS:
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.replace_data(node, None)
        mesh.start_until_ready([node])
        time.sleep(60 if node != OWNERS[-1] else 10)
    mesh.delay_seconds = 0
    time.sleep(5)
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)
    if not wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3, 10):
        return "three signers signed two digests for eur/1/1, and there is no evidence"


run_scenario(run_test)
