#!/usr/bin/env python3
"""A gateway gets health checks but no certificates while the five nodes move to new hosts, one at a time. It must then decide.
CONTROL=1 sends it one certificate halfway."""
from client_support import *


def run_moves(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.run_command("identity", "issue", "bank-1/payments", "--output", f"{directory}/bank")
    gateway = Gateway(f"{directory}/bank", f"{directory}/gateway.sock")
    refresh_time = time.time() + 63  # The gateway reads the topology each minute.
    if gateway.verify_certificate(sign_certificate("eur", 1, 1, "a", signers)).get("verdict") != ACCEPT:
        raise RuntimeError("setup: the gateway gave no acceptance")
    for node in range(5):
        while node == 2 and time.time() < refresh_time:
            gateway.get_health()
            time.sleep(1)
        if node == 2 and IS_CONTROL:
            gateway.verify_certificate(sign_certificate("eur", 1, 2, "a", signers))
            time.sleep(1)
        replace_node(mesh, node, f"127.0.0.{11 + node}")
    shutil.copy(f"{mesh.directory}/client/config.json", f"{directory}/bank/config.json")
    certificate, deadline = sign_certificate("eur", 1, 3, "a", signers), refresh_time + 90
    mesh.require_verdict(0, certificate, ACCEPT)
    while (response := gateway.verify_certificate(certificate)).get("verdict") != ACCEPT and time.time() < deadline:
        pass
    if response.get("verdict") != ACCEPT:
        endpoints = [node["endpoint"] for node in gateway.call_method("GetTopology", {}).get("nodes", [])]
        return f"the gateway's health is {gateway.get_health()} and its GetTopology has {endpoints}, but Verify gives {describe_response(response)}"


run_scenario(run_moves)
