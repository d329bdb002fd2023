#!/usr/bin/env python3
# One owner is cut off from its peers while clones are declared. Seven of the clones then sign a new round, with weight 1.
# Expected: that digest never had a quorum, so no refusal or record lists it, and the reason is BELOW_THRESHOLD.
import json, os, time
from harness import *


def run_trial(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", use_proxy=True)
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.require_verdict(4, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    if not os.environ.get("CONTROL"):
        mesh.isolate_nodes([4])
    mesh.apply_registry([{"lineage": {"id": "image"}}] + [{"lineage": {"id": signer.id, "parents": ["image"]}} for signer in signers[:7]])
    time.sleep(1)

    clones = json.dumps(sign_certificate("eur", 1, 2, "signed after the declaration", signers[:7]))
    first = json.loads(mesh.run_command("verify", "-", "--json", input_text=clones, must_succeed=False).stdout)
    print("first request:", describe_response(first))
    if first["verdict"] != REFUSE or first["weight"] != 1:
        raise RuntimeError("setup: expected a refusal with weight 1")
    mesh.isolate_nodes([])
    wait_until(lambda: mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 1, "round": 2}).get("marks"), 5)
    time.sleep(5)
    result = mesh.run_command("verify", "-", "--json", input_text=clones, must_succeed=False)
    second = json.loads(result.stdout)
    print("second request:", describe_response(second), "exit status", result.returncode)
    print(mesh.run_command("evidence", "exposure", "--signer", signers[0].id, must_succeed=False).stdout)
    if second["possiblyAcceptedDigests"]:
        return f"a certificate that always had weight 1 is listed as possibly accepted: {second['reason']}, exit status {result.returncode}"


run_scenario(run_trial)
