#!/usr/bin/env python3
# Group 1 keeps certificates from the old CA, and group 0 gets the ca.pem of `ca retire --force`. Node-0 has forwarded one call
# to group 1 before that. CONTROL=1 omits that call.
# Expected (SEC-20): node-0 closes its connections to the old CA's certificates, and counts no vote from them.
import json, os, shutil, time
from harness import *


def run_test(directory):
    mesh = Mesh(f"{directory}/mesh", node_count=10)
    mesh.run_command("ca", "add")
    mesh.start_nodes(range(5, 10), machine_directory=f"{directory}/remote")  # No later step changes these copies.
    mesh.run_command("ca", "activate", "--force")
    mesh.run_command("identity", "renew")
    mesh.tls_context = mesh.load_tls_context(f"{mesh.directory}/client")
    mesh.start_until_ready(range(5))
    if not mesh.wait_until_ready(range(5, 10)):
        raise RuntimeError("setup: group 1 is not ready")
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    first_round = mesh.find_round("eur", 1, 1)
    second_round = mesh.find_round("eur", 1, 1, first_round + 1)
    if not os.environ.get("CONTROL"):
        mesh.require_verdict(0, sign_certificate("eur", 1, first_round, "first", signers), ACCEPT)

    mesh.run_command("ca", "retire", "--force")
    if not wait_until(lambda: "loaded a changed ca.pem" in open(f"{mesh.directory}/node-0.log").read(), 10):
        raise RuntimeError("setup: node-0 did not load the new ca.pem")
    time.sleep(int(os.environ.get("WAIT_SECONDS", 5)))
    response = mesh.call_method(0, "Verify", {"certificate": sign_certificate("eur", 1, second_round, "second", signers), "includeReceipt": True})
    print(describe_response(response))
    if response.get("verdict") == HOLD:
        return None
    if response.get("verdict") != ACCEPT:
        raise RuntimeError(f"node-0 gave {describe_response(response)}")
    check = mesh.run_command("receipt", "verify", "-", "--ca", f"{mesh.directory}/nodes/node-0/ca.pem", input_text=json.dumps(response), must_succeed=False)
    return f"expected a hold from node-0; actual: an acceptance on votes of the retired CA; its receipt under node-0's ca.pem: {check.stdout.strip()[:130]}"


run_scenario(run_test)
