#!/usr/bin/env python3
# A gateway gets acceptances from two groups, re-checks an older one, and sees seven signers quarantined. All machines then return to images.
# Expected: the gateway accepts nothing, its reads fail, and it is not serving. After `restore --all` it decides, and accepts no second digest.
from clients.gateway_rollback_support import *

ALL_NODES = range(10)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 10)
    mesh.register_committee("usd", 1, equivocators := create_signers("usd"))
    wait_for_registry(mesh, ALL_NODES)
    old_round, *new_rounds = (mesh.find_round("eur", 1, group, first_round) for group, first_round in ((0, 1), (0, 1000), (1, 1000)))
    equivocated_round, unused_round = (mesh.find_round("usd", 1, group) for group in (1, 0))
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    require_acceptance(gateway, sign_certificate("eur", 1, old_round, "first", signers[:7]))
    save_stopped_machines(mesh, ALL_NODES, "image")
    for round_number in (*new_rounds, old_round):
        require_acceptance(gateway, sign_certificate("eur", 1, round_number, "first", signers[:7]))
    require_acceptance(gateway, sign_certificate("usd", 1, equivocated_round, "first", equivocators[:7]))
    conflict = sign_certificate("usd", 1, equivocated_round, "second", equivocators[:7])
    require_condition(lambda: str(gateway.verify_certificate(conflict)).count("SIGNER_STATUS_QUARANTINED") == 7, "the quarantine")
    require_condition(lambda: str(gateway.call_method("ListEvidence", {})).count("EVIDENCE_STATE_STORED") == 7, "stored proofs")

    restart_from_machines(mesh, ALL_NODES, "image")
    certificates = [sign_second_digest(signers, round_number) for round_number in new_rounds]
    certificates.append(sign_certificate("usd", 1, unused_round, "first", equivocators[:7]))
    return check_gateway_hold(mesh, ALL_NODES, gateway, certificates) or check_gateway_restore(mesh, gateway, certificates, signers)


run_with_both_anchor_settings(run_test)
