#!/usr/bin/env python3
# An epoch is compacted. Seven of its members are then declared clones while group 1 is cut off.
# Expected: once that is stored, every refusal in the epoch has the same weight. CONTROL=1 omits the partition.
from scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 10, use_proxy=True)
    mesh.apply_registry([{kind: {"committee": "eur", "epoch": 1}} for kind in ("seal", "prune")])
    wait_for_registry(mesh, range(10))
    mesh.isolate_nodes([] if IS_CONTROL else NODES)
    declare_clones(mesh, signers[:7])
    wait_for_registry(mesh, range(10) if IS_CONTROL else NODES)
    certificates = [sign_certificate("eur", 1, round_number, "late", signers) for round_number in range(20)]
    responses = [json.loads(mesh.run_command("verify", "-", "--json", input_text=json.dumps(certificate), must_succeed=False).stdout) for certificate in certificates]
    weights = {response["weight"] for response in responses if response["verdict"] == REFUSE}
    if len(weights) > 1:
        return f"refusals of the same signers have the weights {sorted(weights)}"


run_scenario(run_test)
