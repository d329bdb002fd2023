#!/usr/bin/env python3
# A service re-checks 2,400 keys of a sealed epoch from eight threads; among the last are both sides of 11 equivocations by another committee's signers.
# Expected: all 11 signers get evidence. CONTROL=1 sends only the equivocations.
from concurrent.futures import ThreadPoolExecutor
from rollback_support import *


def scenario(work_directory):
    mesh, signers, equivocators = Mesh(f"{work_directory}/mesh"), create_signers("eur"), create_signers("usd")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    for epoch in (1, 2):
        mesh.register_committee("usd", epoch, equivocators)
    mesh.apply_registry([{"seal": {"committee": name, "epoch": 1}} for name in ("eur", "usd")])
    certificates = [] if IS_CONTROL else [sign_certificate("eur", 1, round_number, "release", signers[:7]) for round_number in range(2400)]
    for index, signer in enumerate(equivocators):
        for text in ("first", "second"):
            certificates.insert(2200 + index * 15, sign_certificate("usd", 1, index, text, [signer]))
    start_time = time.monotonic()
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda certificate: mesh.require_verdict(0, certificate, REFUSE), certificates))
    print(f"{len(certificates)} refusals in {time.monotonic() - start_time:.1f} s")
    time.sleep(5)
    proof_count = len(mesh.call_method(0, "ListEvidence", {})["evidence"])
    response = mesh.decide_certificate(0, sign_certificate("usd", 2, 1, "release", equivocators))
    if proof_count < len(equivocators):
        return f"{proof_count} of 11 equivocators have evidence; their next certificate: {describe_response(response)}"


run_scenario(scenario)
