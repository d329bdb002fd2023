#!/usr/bin/env python3
# A release is accepted by node-0, node-1 and node-2 while the two other owners are cut off. Its epoch is then sealed.
# node-0 stops, the partition ends, and node-0 starts with one flipped bit in that record, which it repairs.
# Expected: the digest stays in possiblyAcceptedDigests. CONTROL=1 flips no bit.
# REFUSAL=quarantine quarantines one signer on another key instead of sealing. VARIANT=empty gives node-0 an empty disk instead.
# VARIANT=changed reads the record while node-0 is down, so no peer has the lost version, and the recovery copies it.
# VARIANT=three has no partition, and flips a bit of that record on three nodes.
from open.scenario_support import *

VARIANT = os.environ.get("VARIANT")


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    if VARIANT != "three":
        mesh.isolate_nodes([3, 4])
    certificate = sign_certificate("eur", 1, 1, "release", signers[:7])
    mesh.require_verdict(0, certificate, ACCEPT)
    time.sleep(1)
    if os.environ.get("REFUSAL") == "quarantine":
        for text in ("a", "b"):
            mesh.require_verdict(0, sign_certificate("eur", 1, 2, text, signers[:1]), REFUSE)
        require_condition(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 1, "stored evidence")
    else:
        mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 1}}])
    print("before:", describe_response(mesh.require_verdict(1, certificate, REFUSE)))
    time.sleep(1)
    damaged = [0, 1, 2] if VARIANT == "three" else [0]
    mesh.stop_nodes(damaged, signal.SIGTERM)
    mesh.isolate_nodes([])
    time.sleep(5)
    if VARIANT == "changed":
        mesh.call_method(1, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1})
        time.sleep(2)
    for node in [] if IS_CONTROL else damaged:
        if VARIANT == "empty":
            mesh.replace_data(node, None)
        else:
            flip_bit(mesh.get_data_directory(node), base64.b64decode(certificate["signatures"][3]["signature"]))
    mesh.start_nodes(damaged)
    if not mesh.wait_until_ready(NODES):
        if VARIANT == "three":
            return None  # A hold is correct with three damaged disks.
        raise RuntimeError("setup: the nodes are not ready")
    time.sleep(5)
    print("node-0 repaired:", "repaired the damaged" in open(f"{mesh.directory}/node-0.log").read())
    responses = [mesh.require_verdict(node, certificate, REFUSE) for node in NODES]
    for response in responses:
        print("after:", describe_response(response))
    record = mesh.call_method(1, "GetRecord", {"committee": "eur", "epoch": 1, "round": 1})
    print("GetRecord:", {name: record.get(name) for name in ("possiblyAcceptedDigests", "marks", "historyIncomplete")})
    wrong_count = sum(certificate["headDigest"] not in response["possiblyAcceptedDigests"] and not response["historyIncomplete"] for response in responses)
    if wrong_count:
        return f"{wrong_count} of 5 nodes omit the accepted digest: {describe_response(responses[0])}"


run_scenario(run_test)
