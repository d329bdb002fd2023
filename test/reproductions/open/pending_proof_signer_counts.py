#!/usr/bin/env python3
# Group 1 detects an equivocation while it is cut off from group 0, so the proofs stay pending.
# Expected: group 0 does not count the equivocators. CONTROL=1 omits the partition.
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 10, use_proxy=True)
    later_round, conflict_round = (mesh.find_round("eur", 1, group) for group in (0, 1))
    accept_first_digest(mesh, signers, conflict_round, node=5)
    mesh.isolate_nodes([] if IS_CONTROL else NODES)
    mesh.require_verdict(5, sign_second_digest(signers, conflict_round), REFUSE)
    wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3, 5)
    if mesh.decide_certificate(0, sign_certificate("eur", 1, later_round, "later", signers[:7]), 15).get("verdict") == ACCEPT:
        return "group 0 counts three signers whose proofs group 1 has had for 5 s"


run_scenario(run_test)
