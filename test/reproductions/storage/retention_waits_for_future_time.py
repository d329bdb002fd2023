#!/usr/bin/env python3
# A release of epoch 1 reaches only node-4, whose clock is 20 days ahead. The other owners copy its mark, and the clock is corrected (x86-64).
# Expected: `registry prune --older-than 2s` prunes the epoch once it is superseded. CONTROL=1 leaves the clock correct.
from open.scenario_support import *
from wrong_clock import store_mark_with_clock_offset


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    store_mark_with_clock_offset(mesh, sign_certificate("eur", 1, 1, "first", signers[:7]), 0 if IS_CONTROL else 20 * 86400)
    mesh.register_committee("eur", 2, signers)
    accept_first_digest(mesh, signers, epoch=2)
    time.sleep(3)
    mesh.run_command("registry", "prune", "--older-than", "2s", "--export-directory", f"{work_directory}/exports")
    if mesh.decide_certificate(0, sign_certificate("eur", 1, 2, "late", signers), 15).get("verdict") == ACCEPT:
        return "retention exits 0, and keeps an expired epoch"


run_scenario(run_test)
