#!/usr/bin/env python3
# Two owners have no links to the others while seven members are declared clones, and endorse their next release, which the majority refuses.
# One owner of that majority starts with its disk intact, and is killed before its recovery ends. It starts again after the partition.
# Expected: the digest is not listed as possibly accepted. CONTROL=1 omits the first of those starts.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    mesh.isolate_nodes([3, 4])
    declare_clones(mesh, signers[:7])
    certificate = sign_certificate("eur", 1, 1, "cloned", signers[:7])
    require_condition(lambda: mesh.verify_certificate(4, certificate).get("verdict") == HOLD, "a hold at node-4")
    print("before:", describe_response(mesh.require_verdict(0, certificate, REFUSE)))
    mesh.stop_nodes([2], signal.SIGTERM)
    if not IS_CONTROL:
        mesh.start_nodes([2])  # It reaches only two peers, so its recovery cannot end.
        require_condition(lambda: mesh.get_status(2).get("ready") is False, "a recovery at node-2")
        time.sleep(1)
        mesh.stop_nodes([2])
    mesh.isolate_nodes([])
    time.sleep(5)  # anti-entropy starts the disputes
    mesh.start_until_ready([2])
    time.sleep(8)
    response = mesh.require_verdict(0, certificate, REFUSE)
    if response["possiblyAcceptedDigests"]:
        return f"a certificate that never had a quorum gets {describe_response(response)}"


run_scenario(run_test)
