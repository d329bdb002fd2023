#!/usr/bin/env python3
# Certificates for pruned keys arrive faster than an owner saves them before its reply, and then all owners are killed.
# Expected: a conflict with a certificate that was refused before the kill becomes evidence. CONTROL=1 omits the burst.
from evidence.unrecorded_support import *
from concurrent.futures import ThreadPoolExecutor

CONNECTION_COUNT, BURST_SIZE = 16, 4000


def submit_certificates(mesh, certificates):
    connection = http.client.HTTPSConnection(mesh.endpoints[0], context=mesh.tls_context, timeout=30)
    for certificate in certificates:
        connection.request("POST", "/qcmesh.v1.VerifierService/Verify", json.dumps({"certificate": certificate}), {"Content-Type": "application/json"})
        if (verdict := json.loads(connection.getresponse().read()).get("verdict")) != REFUSE:
            raise RuntimeError(f"setup: a certificate for a pruned key got {verdict}")


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", 5)
    mesh.start_until_ready(NODES)
    committees = register_pruned_committees(mesh, NODES, 25)
    name, signers = committees.popitem()
    burst = [] if IS_CONTROL else [sign_certificate(name, 1, index + 1, "burst", signers[:7]) for index in range(BURST_SIZE)]
    burst += [sign_certificate(name, 1, 1, "first", signers[:7]) for name, signers in committees.items()]
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        list(pool.map(lambda index: submit_certificates(mesh, burst[index::CONNECTION_COUNT]), range(CONNECTION_COUNT)))
    mesh.stop_nodes(NODES)
    mesh.start_until_ready(NODES)
    return check_conflicts_give_evidence(mesh, committees)


run_scenario(run_test)
