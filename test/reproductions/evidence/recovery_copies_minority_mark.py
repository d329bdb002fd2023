#!/usr/bin/env python3
# One owner has no peer links while seven members are declared clones, and alone endorses their next release. The whole group then restarts.
# Expected: that digest, which never had a quorum, is not listed as possibly accepted. CONTROL=1 ends the partition without a restart.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    mesh.isolate_nodes([4])
    declare_clones(mesh, signers[:7])
    certificate = sign_certificate("eur", 1, 1, "cloned", signers[:7])
    require_condition(lambda: mesh.verify_certificate(4, certificate).get("verdict") == HOLD, "a hold at node-4")
    restarted_nodes = [] if IS_CONTROL else NODES
    mesh.stop_nodes(restarted_nodes, signal.SIGTERM)
    mesh.isolate_nodes([])
    mesh.start_until_ready(restarted_nodes)
    time.sleep(5)  # anti-entropy and the dispute
    response = mesh.require_verdict(0, certificate, REFUSE)
    if response["possiblyAcceptedDigests"]:
        return f"a certificate that never had a quorum gets {describe_response(response)}"


run_scenario(run_test)
