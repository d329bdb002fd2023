#!/usr/bin/env python3
# An approver of "eur" and "usd" leaves "eur" at epoch 2, but signs two digests for one key of that epoch. No fault occurs.
# Expected: the two authentic, conflicting statements become evidence, and the approver no longer counts in "usd".
# CONTROL=1 keeps the approver in epoch 2.
from harness import *

IS_CONTROL = os.environ.get("CONTROL") == "1"


def check_evidence(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    approver, eur_members, usd_members = Signer("bank/approver"), create_signers("eur", 10), create_signers("usd", 10)
    mesh.register_committee("usd", 1, [approver] + usd_members)
    mesh.register_committee("eur", 1, [approver] + eur_members)
    mesh.register_committee("eur", 2, [approver if IS_CONTROL else Signer("bank/successor")] + eur_members)

    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "first", [approver] + eur_members[:7]), ACCEPT)
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "second", [approver] + eur_members[7:]), REFUSE)
    wait_until(lambda: mesh.call_method(0, "ListEvidence", {})["evidence"], 3)
    proof_count = len(mesh.call_method(0, "ListEvidence", {})["evidence"])
    response = mesh.decide_certificate(0, sign_certificate("usd", 1, 1, "release", [approver] + usd_members[:6]))
    if proof_count != 1 or response.get("verdict") != REFUSE:
        return f"the mesh has {proof_count} proofs, expected 1; a quorum that needs the approver gets {describe_response(response)}"
    return None


run_scenario(check_evidence)
