#!/usr/bin/env python3
# Two nodes in each of two groups are down, so every group decides. 300 new Go clients call Connect. CONTROL=1 stops no node.
# Expected (API-22): "a verifier that is down does not make it fail".
import os
from harness import *
from rotation_support import Probe

CLIENT_COUNT = 300


def run_test(directory):
    probe, mesh = Probe(directory), Mesh(f"{directory}/mesh", node_count=10)
    mesh.start_until_ready(range(10))
    mesh.register_committee("eur", 1, create_signers("eur"))
    if not os.environ.get("CONTROL"):
        mesh.stop_nodes([3, 4, 8, 9])
    client_directory, errors = f"{mesh.directory}/client", []
    for _ in range(CLIENT_COUNT):
        probe.run_command("new", client_directory)
        if (result := probe.run_command("connect", client_directory)) != "ok":
            errors.append(result)
            if (result := probe.run_command("verify", client_directory)) != "ok":
                raise RuntimeError(f"setup: the mesh gives no verdict: {result}")
        probe.run_command("close", client_directory)
    return errors and f"Connect failed for {len(errors)} of {CLIENT_COUNT} clients, each of which then got a verdict: {errors[0]}"


run_scenario(run_test)
