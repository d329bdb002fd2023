#!/usr/bin/env python3
# Nodes 3 and 4 have no peer links, and endorse a certificate, which gets a hold. Nodes 0 to 2 store a fact that refuses it.
# While node-2 restarts with its own disk, the partition ends, and the registry gets one more entry about the epoch.
# Expected: the digest, which three intact disks refuse, is not listed in the end. FACT is seal or clones. CONTROL=1 omits the further entry.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    is_seal = os.environ.get("FACT", "seal") == "seal"
    mesh.isolate_nodes([3, 4])
    if is_seal:
        mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 1, "throughRound": 100}}])
    else:
        declare_clones(mesh, signers[:7])
    wait_for_registry(mesh, range(3))
    certificate = sign_certificate("eur", 1, 1, "late", signers[:7])
    require_condition(lambda: mesh.verify_certificate(3, certificate).get("verdict") == HOLD, "a hold at node-3")
    mesh.stop_nodes([2], signal.SIGTERM)
    mesh.isolate_nodes([])
    if not IS_CONTROL:
        mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 1, "throughRound": 200}}] if is_seal else
                            [{"lineage": {"id": "vendor"}}] + [{"lineage": {"id": signer.id, "parents": ["vendor"]}} for signer in signers[9:]])
    time.sleep(3)
    mesh.start_until_ready([2])
    if not wait_until(lambda: not mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1}).get("marks", [None]), 20):
        return f"a certificate that never had a quorum gets {describe_response(mesh.require_verdict(0, certificate, REFUSE))}"


run_scenario(run_test)
