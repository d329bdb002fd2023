#!/usr/bin/env python3
"""Signers are registered while a group is cut off. They then sign two digests for a key of that group, in an epoch of which they are no members.

Expected: every request after `registry apply` observes the file (REG-03), so the conflict becomes evidence (VER-12).
"""
from open.scenario_support import *


def check_conflict(work_directory):
    mesh, _ = start_mesh(work_directory, 10, use_proxy=True)
    round_number, outsiders = mesh.find_round("eur", 1, 1), create_signers("usd")
    if not os.environ.get("CONTROL"):
        mesh.isolate_nodes(range(5, 10))
    mesh.register_committee("usd", 1, outsiders)
    time.sleep(1)  # gossip
    for text in ("first", "second"):
        mesh.require_verdict(5, sign_certificate("eur", 1, round_number, text, outsiders[:7]), REFUSE)
    mesh.isolate_nodes([])
    wait_for_registry(mesh, range(10))
    wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 7, 10)
    response = mesh.decide_certificate(0, sign_certificate("usd", 1, 1, "next", outsiders[:7]), 15)
    if response.get("verdict") == ACCEPT:
        return f"seven registered signers signed two digests for eur/1/{round_number} and still count: {describe_response(response)}"


run_scenario(check_conflict)
