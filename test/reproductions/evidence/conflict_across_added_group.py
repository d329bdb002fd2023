#!/usr/bin/env python3
# Default stripes. A first certificate arrives for a key of a compacted epoch, a group is added, and a conflicting certificate arrives.
# Expected (docs/api.md, Limits): the conflict is found, because both statements are among the latest. CONTROL=1 adds the group first.
from open.scenario_support import *


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(NODES)
    committees = {f"committee-{index}": create_signers(f"committee-{index}") for index in range(12)}
    mesh.apply_registry([line for name, signers in committees.items() for line in
                         [{"lineage": {"id": s.id, "publicKey": s.public_key}} for s in signers] + [build_epoch_line(name, epoch, signers) for epoch in (1, 2)]])
    mesh.apply_registry([{kind: {"committee": name, "epoch": 1, "throughRound": 2**64 - 1}} for name in committees for kind in ("seal", "prune")])

    def add_group():
        mesh.run_command("topology", "add", "--nodes", 5)
        mesh.start_nodes(range(5, 10))
        mesh.run_command("topology", "activate")
        wait_for_registry(mesh, NODES)

    if IS_CONTROL:
        add_group()
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "first", signers[:7]), REFUSE)
    if not IS_CONTROL:
        add_group()
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "second", signers[4:]), REFUSE)
    time.sleep(5)
    evidence = json.dumps(mesh.call_method(0, "ListEvidence", {}))
    if missing := [name for name, signers in committees.items() if signers[5].public_key not in evidence]:
        verdict = mesh.decide_certificate(0, sign_certificate(missing[0], 2, 1, "next", committees[missing[0]][:7])).get("verdict")
        return f"{len(missing)} of {len(committees)} conflicts left no evidence, and their signers' next release gets {verdict}"


run_scenario(run_test)
