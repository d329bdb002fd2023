#!/usr/bin/env python3
"""A gateway lists 7 proofs. All machines roll back. Its first verdict, at group 0, is ROLLBACK_DETECTED because of a quarantine
that group 1 had reported. Expected: ListEvidence is unavailable from then on (docs/api.md). CONTROL=1 gets the alarm from group 1."""
from client_support import *

def scenario(work):
    mesh, nodes, socket_path = Mesh(f"{work}/mesh", 10), range(10), f"{work}/gateway.sock"
    mesh.start_until_ready(nodes)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    rounds = [[mesh.find_round("eur", 1, group, first_round) for first_round in (1, 1000, 2000)] for group in (0, 1)]
    gateway = Gateway(f"{mesh.directory}/client", socket_path)

    def decide(round_number, text):
        for _ in range(10):
            response = gateway.verify_certificate(sign_certificate("eur", 1, round_number, text, signers[:7]))
            if response["reason"] != "REASON_NO_MAJORITY":
                break
        print(round_number, text, describe_response(response))
        return response

    decide(rounds[0][0], "a")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work}/images")
    mesh.start_until_ready(nodes)
    decide(rounds[1][0], "a")
    if not wait_until(lambda: all(signer["status"] == "SIGNER_STATUS_QUARANTINED" for signer in decide(rounds[1][0], "b")["signers"]), 15):
        raise RuntimeError("setup: the signers are not quarantined")
    listed_count = len(gateway.call_method("ListEvidence", {})["evidence"])
    mesh.stop_nodes(nodes)
    shutil.rmtree(f"{mesh.directory}/nodes"); shutil.copytree(f"{work}/images", f"{mesh.directory}/nodes")
    mesh.start_until_ready(nodes)
    if decide(rounds[IS_CONTROL][2], "a")["reason"] != "REASON_ROLLBACK_DETECTED":
        raise RuntimeError("setup: the gateway has no alarm")
    evidence = gateway.call_method("ListEvidence", {})
    record = gateway.call_method("GetRecord", {"committee": "eur", "epoch": 1, "round": rounds[1][0]})
    print(evidence, record, gateway.get_health())
    if "code" not in evidence and len(evidence.get("evidence", [])) < listed_count:
        return f"after ROLLBACK_DETECTED, ListEvidence succeeds with {len(evidence.get('evidence', []))} of the {listed_count} proofs that it had listed"

run_scenario(scenario)
