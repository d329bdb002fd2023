"""Shared set-up for the scripts about statements for pruned keys."""
from open.scenario_support import *


def register_pruned_committees(mesh, nodes, committee_count):
    committees = {f"committee-{index}": create_signers(f"committee-{index}") for index in range(committee_count)}
    mesh.apply_registry([line for name, signers in committees.items() for line in
                         [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line(name, 1, signers)]])
    mesh.apply_registry([{kind: {"committee": name, "epoch": 1}} for name in committees for kind in ("seal", "prune")])
    wait_for_registry(mesh, nodes)
    return committees


def submit_first_digests(mesh, committees):
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "first", signers[:7]), REFUSE)


def check_conflicts_give_evidence(mesh, committees):
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "second", signers[4:]), REFUSE)
    expected_count = 3 * len(committees)
    if not wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == expected_count, 30):
        return f"{mesh.get_status(0).get('storedEvidenceCount', 0)} signers have evidence, expected {expected_count}"
