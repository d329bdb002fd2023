#!/usr/bin/env python3
# A running gateway gets an acceptance, and then a refusal that shows three quarantined signers. All machines of the only group return to earlier
# images, and get a false `resume`. The gateway then verifies a new round that needs those signers, and a second running gateway the second digest.
# Expected: neither is accepted. CONTROL=1 omits the rollback. RELEASE=previous runs e26886b.
import os, sys
sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from rollback_finds_support import *

from clients import client_support


def run_test(work_directory):
    (mesh, signers), nodes = create_mesh(work_directory, is_declared=False), list_owners(0)
    start_with_committee(mesh, nodes, signers)
    save_stopped_machines(mesh, nodes, "image")
    client_support.QCMESH = harness.QCMESH
    gateways = [client_support.Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway-{index}.sock", expects_rollback=True) for index in range(2)]
    for gateway, round_number in ((gateways[0], 1), (gateways[0], 2), (gateways[1], 3)):
        require_condition(lambda: gateway.verify_certificate(sign_certificate("eur", 1, round_number, "first", signers[:7])).get("verdict") == ACCEPT, "an acceptance")
    require_condition(lambda: describe_response(gateways[0].verify_certificate(sign_second_digest(signers))).count("'QUARANTINED': 3"), "the quarantine")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    if not IS_CONTROL:
        roll_back_machines(mesh, nodes, "image")
    start_with_false_resume(mesh, nodes)
    wait_until(lambda: all(mesh.get_status(node).get("ready") for node in nodes), 10)
    cases = {"a second digest at the first gateway": (gateways[0], sign_second_digest(signers)),
             "quarantined signers at the first gateway": (gateways[0], sign_certificate("eur", 1, 9, "next", signers[:7])),
             "a second digest at the other gateway": (gateways[1], sign_second_digest(signers, 2))}
    accepted_cases = []
    for name, (gateway, certificate) in cases.items():
        for _ in range(3):
            if (response := gateway.verify_certificate(certificate)).get("verdict") in (ACCEPT, REFUSE):
                break
            time.sleep(0.5)
        print(f"{name}: {describe_response(response)}")
        if response.get("verdict") == ACCEPT:
            accepted_cases.append(name)
    print(describe_groups(mesh, nodes))
    return f"accepted {accepted_cases}" if accepted_cases else None


run_scenario(run_test)
