#!/usr/bin/env python3
# Three groups, and epochs with one stripe. A first certificate arrives for a pruned key, the rest of its epoch is pruned, and a conflicting certificate arrives.
# Expected (docs/api.md, Limits): the conflict is found, because both statements are among the latest. CONTROL=1 omits the second prune.
from open.scenario_support import *


def run_test(work_directory):
    mesh, nodes = Mesh(f"{work_directory}/mesh", 15), range(15)
    mesh.start_until_ready(nodes)
    committees = {f"committee-{index}": create_signers(f"committee-{index}") for index in range(12)}
    mesh.apply_registry([line for name, signers in committees.items() for line in
                         [{"lineage": {"id": s.id, "publicKey": s.public_key}} for s in signers] + [build_epoch_line(name, epoch, signers, stripeCount=1) for epoch in (1, 2)]])

    def prune_epochs(last_round):
        mesh.apply_registry([{kind: {"committee": name, "epoch": 1, "throughRound": last_round}} for name in committees for kind in ("seal", "prune")])
        wait_for_registry(mesh, nodes)

    def list_owners():
        return [mesh.call_method(0, "GetRecord", {"committee": name, "epoch": 1, "round": 1})["owners"][0] for name in committees]

    prune_epochs(10)
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "first", signers[:7]), REFUSE)
    print("first owners before:", list_owners())
    if not IS_CONTROL:
        prune_epochs(2**64 - 1)
    print("first owners after: ", list_owners())
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "second", signers[4:]), REFUSE)
    time.sleep(5)
    evidence = json.dumps(mesh.call_method(0, "ListEvidence", {}))
    if missing := [name for name, signers in committees.items() if signers[5].public_key not in evidence]:
        verdict = mesh.decide_certificate(0, sign_certificate(missing[0], 2, 1, "next", committees[missing[0]][:7])).get("verdict")
        return f"{len(missing)} of {len(committees)} conflicts left no evidence, and their signers' next release gets {verdict}"


run_scenario(run_test)
