#!/usr/bin/env python3
# With no fault, the old epochs of 2,000 committees are pruned. A gateway then gets re-checks of those epochs beside new releases.
# Expected: every new release is accepted, because all nodes run and the load is 100 calls a second.
import os, random, time
from harness import *
from gateway_support import describe_calls, send_at_rate, start_gateway

COMMITTEE_COUNT, CALL_COUNT = 2000, 1500
LIVE_INTERVAL = int(os.environ.get("LIVE_INTERVAL", 10))  # Every LIVE_INTERVAL-th call is a new release.


def run_trial(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", node_count=15)
    mesh.start_until_ready(range(15))
    signers = create_signers("bank", 3)
    names = [f"committee-{index}" for index in range(COMMITTEE_COUNT)]
    # An epoch has fewer stripes than the mesh has groups, as with the default of 48 stripes in a mesh of 120 groups.
    mesh.apply_registry([{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [
        {"committee": {"name": name, "epoch": epoch, "threshold": 2, "stripeCount": 1, "members": [signer.id for signer in signers]}}
        for epoch in (1, 2) for name in names])
    start_gateway(mesh, sign_certificate(names[0], 1, 0, "first", signers))
    time.sleep(1)
    kinds = ["seal"] if os.environ.get("CONTROL") else ["seal", "prune"]
    mesh.apply_registry([{kind: {"committee": name, "epoch": 1}} for kind in kinds for name in names])
    time.sleep(3)

    is_live = [index % LIVE_INTERVAL == 0 for index in range(CALL_COUNT)]
    results = send_at_rate([sign_certificate(random.choice(names), 2 if live else 1, index + 1, "release", signers)
                            for index, live in enumerate(is_live)], 100)
    live_results = [result for result, live in zip(results, is_live) if live]
    print("re-checks:", describe_calls([result for result, live in zip(results, is_live) if not live]))
    print("new releases:", describe_calls(live_results))
    if not mesh.wait_until_ready(range(15), 1):
        raise RuntimeError("a node is not ready")
    if any(reason != "REASON_QUORUM_MET" for reason, _ in live_results):
        return f"new releases in a healthy mesh got {describe_calls(live_results)}"


run_scenario(run_trial)
