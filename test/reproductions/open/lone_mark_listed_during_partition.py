#!/usr/bin/env python3
# node-4 is cut off while seven signers are declared clones. Only then is their certificate first sent, to node-4, which holds it.
# node-4 reconnects, and node-0 and node-1 are cut off instead. No node restarts.
# Expected: BELOW_THRESHOLD with no possibly accepted digest. CONTROL=1 omits the second partition.
from harness import *

NODES = range(5)


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.require_verdict(4, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    mesh.isolate_nodes([4])
    mesh.apply_registry([{"lineage": {"id": "image"}}] + [{"lineage": {"id": signer.id, "parents": ["image"]}} for signer in signers[:7]])
    certificate = sign_certificate("eur", 1, 2, "poison", signers[:7])
    if mesh.verify_certificate(4, certificate).get("verdict") != HOLD:
        raise RuntimeError("setup: node-4 did not hold the certificate")
    mesh.isolate_nodes([] if os.environ.get("CONTROL") == "1" else [0, 1])
    time.sleep(4)
    response = mesh.require_verdict(2, certificate, REFUSE)
    mesh.isolate_nodes([])
    time.sleep(5)
    print("after the partition:", describe_response(mesh.require_verdict(2, certificate, REFUSE)))
    if response["possiblyAcceptedDigests"]:
        return f"a certificate that never had a quorum gets {describe_response(response)}"


run_scenario(run_test)
