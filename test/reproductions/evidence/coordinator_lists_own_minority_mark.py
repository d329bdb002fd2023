#!/usr/bin/env python3
# One owner has no peer links while seven members are declared clones. It gets their next release over JSON, and its links return during that call.
# Expected: the refusal is BELOW_THRESHOLD and lists no digest, because four of five owners never endorsed it. CONTROL=1 omits the partition.
from concurrent.futures import ThreadPoolExecutor
from open.scenario_support import *

ROUNDS = range(1, 21)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    mesh.isolate_nodes([] if IS_CONTROL else [4])
    declare_clones(mesh, signers[:7])
    with ThreadPoolExecutor(len(ROUNDS)) as pool:
        calls = []
        for round_number in ROUNDS:
            calls.append(pool.submit(mesh.require_verdict, 4, sign_certificate("eur", 1, round_number, "cloned", signers[:7]), REFUSE))
            time.sleep(0.05)
        mesh.isolate_nodes([])
        listing = [call.result() for call in calls if call.result()["possiblyAcceptedDigests"]]
    if listing:
        return f"{len(listing)} of {len(ROUNDS)} certificates that never had a quorum get {describe_response(listing[0])}"


run_scenario(run_test)
