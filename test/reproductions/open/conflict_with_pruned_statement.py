#!/usr/bin/env python3
# An accepted key is pruned. Three of its signers then sign another digest for it.
# Expected: they are quarantined. CONTROL=1 only seals the key.
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    accept_first_digest(mesh, signers)
    key_range = {"committee": "eur", "epoch": 1, "throughRound": 10}
    mesh.apply_registry([{"seal": key_range}] + ([] if IS_CONTROL else [{"prune": key_range}]))
    wait_for_registry(mesh, NODES)
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)
    if not wait_until(lambda: mesh.call_method(0, "ListEvidence", {}).get("evidence"), 5):
        accept_first_digest(mesh, signers, 11)
        return "the mesh received both statements of three equivocators, and still counts them"


run_scenario(run_test)
