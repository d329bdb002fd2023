#!/usr/bin/env python3
# The first release of epoch 2 reaches only node-4, whose clock is 5 minutes behind. The other owners copy its mark, and the clock is corrected (x86-64).
# Expected: `registry prune --older-than 200s` keeps epoch 1, which was superseded seconds ago. CONTROL=1 leaves the clock correct.
from open.scenario_support import *
from wrong_clock import store_mark_with_clock_offset


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    mesh.register_committee("eur", 2, signers)
    wait_for_registry(mesh, NODES)
    store_mark_with_clock_offset(mesh, sign_certificate("eur", 2, 1, "first", signers[:7]), 0 if IS_CONTROL else -300)
    mesh.run_command("registry", "prune", "--older-than", "200s", "--export-directory", f"{work_directory}/exports")
    if mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "first", signers), 15).get("verdict") == REFUSE:
        return "retention pruned an epoch that was superseded seconds ago"


run_scenario(run_test)
