#!/usr/bin/env python3
# Group 1 is cut off from group 0 while an epoch is registered. A gateway then gets calls for that epoch beside calls for an old one.
# Expected: group 1 accepts every release of the old epoch, because known committees never wait for group 0.
import os
from harness import *
from gateway_support import describe_calls, send_at_rate, start_gateway


def run_trial(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", node_count=10, use_proxy=True)
    mesh.start_until_ready(range(10))
    signers = create_signers("bank")
    mesh.register_committee("eur", 1, signers)
    rounds = [0]
    for _ in range(200):
        rounds.append(mesh.find_round("eur", 1, 1, rounds[-1] + 1))
    first_certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 0), "first", signers)
    mesh.isolate_nodes(range(5, 10))
    mesh.register_committee("usd", 1, signers)
    start_gateway(mesh, first_certificate)

    certificates = []
    for round_number in rounds[1:]:
        certificates.append(sign_certificate("eur", 1, round_number, "release", signers))
        certificates += [None if os.environ.get("CONTROL") else sign_certificate("usd", 1, 2 * round_number + offset, "release", signers) for offset in (0, 1)]
    known_results = send_at_rate(certificates, 40)[::3]
    print("known committee:", describe_calls(known_results))
    if any(reason != "REASON_QUORUM_MET" or duration > 0.9 for reason, duration in known_results):
        return f"releases of the known committee got {describe_calls(known_results)}"


run_scenario(run_trial)
