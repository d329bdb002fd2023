#!/usr/bin/env python3
# One owner has no peer links while two members are declared clones. It alone endorses two certificates for one digest, each of weight 6 of 7.
# No node restarts. Expected: the digest is not listed as possibly accepted. CONTROL=1 submits only the first certificate.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    mesh.isolate_nodes([4])
    declare_clones(mesh, signers[1:3])
    certificates = [sign_certificate("eur", 1, 1, "release", signers[index:index + 7]) for index in range(1 if IS_CONTROL else 2)]
    for certificate in certificates:
        require_condition(lambda: mesh.verify_certificate(4, certificate).get("verdict") == HOLD, "a hold at node-4")
        print("before:", describe_response(mesh.require_verdict(0, certificate, REFUSE)))
    mesh.isolate_nodes([])
    time.sleep(10)  # anti-entropy and the dispute
    response = mesh.require_verdict(0, certificates[0], REFUSE)
    if response["possiblyAcceptedDigests"]:
        return f"a certificate that never had a quorum gets {describe_response(response)}"


run_scenario(run_test)
