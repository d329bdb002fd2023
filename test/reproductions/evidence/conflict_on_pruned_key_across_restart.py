#!/usr/bin/env python3
# Two conflicting certificates for a pruned key arrive, and its owners restart between them.
# Expected: their three common signers are quarantined. CONTROL=1 omits the restart.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    mesh.apply_registry([{kind: {"committee": "eur", "epoch": 1, "throughRound": 10}} for kind in ("seal", "prune")])
    wait_for_registry(mesh, NODES)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), REFUSE)
    if not IS_CONTROL:
        mesh.stop_nodes(NODES, signal.SIGTERM)
        mesh.start_until_ready(NODES)
    mesh.require_verdict(0, sign_second_digest(signers), REFUSE)
    if not wait_until(lambda: mesh.call_method(0, "ListEvidence", {}).get("evidence"), 5):
        return "two conflicting certificates left no evidence"


run_scenario(run_test)
