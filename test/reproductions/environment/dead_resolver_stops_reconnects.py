#!/usr/bin/env python3
"""The only name server answers after 12 s, and a new gateway starts. Then the name server dies, and each node restarts in turn.
Expected: the gateway gets an acceptance within 40 s in both cases. CONTROL=1 leaves the name server fast."""
from production_support import *


def run_resolver_failure(directory):
    (server,) = start_name_servers(directory, 1, "options timeout:14 attempts:1\n")
    # As on a real host, a node's connections come from the address at which it listens.
    server.records[get_node_name(0)] = ["127.0.0.1"]
    mesh, signers = HostsMesh(f"{directory}/mesh", [get_node_name(0)], ["127.0.0.1"] * 5), create_signers("bank")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    server.delay_seconds = 0 if IS_CONTROL else 12
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock")
    response, seconds = gateway.decide_certificate(sign_certificate("eur", 1, 1, "a", signers), 40)
    print(f"with a slow name server: {seconds:.1f} s")
    if response.get("verdict") != ACCEPT:
        return f"with a slow name server, the gateway gives {describe_response(response)}"
    if not IS_CONTROL:
        server.ignored_types = {TYPE_A, TYPE_AAAA}
    for node in range(5):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.start_nodes([node])
        if not mesh.wait_until_ready([node], 40):
            return f"without a name server, node-{node} waits for {mesh.get_status(node).get('waitingFor')}"
    response, seconds = gateway.decide_certificate(sign_certificate("eur", 1, 2, "a", signers), 40)
    print(f"without a name server: {seconds:.1f} s")
    if response.get("verdict") != ACCEPT:
        return f"without a name server, the gateway gives {describe_response(response)}"


run_scenario(run_resolver_failure)
