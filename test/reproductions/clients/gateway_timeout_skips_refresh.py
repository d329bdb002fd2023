#!/usr/bin/env python3
# Three nodes of group 1 move, one at a time, while a gateway is idle. Their old addresses are silent, like machines that are off.
# The service then calls every 12 s. With CONTROL=1 the old addresses refuse connections instead.
# Expected (OPS-25, VER-23): the gateway learns the addresses from one of the seven verifiers that stayed, and accepts.
import json, os, socket, time
from harness import *
from rotation_support import Gateway

MOVED_NODES = (7, 8, 9)


def run_test(directory):
    mesh = Mesh(f"{directory}/mesh", node_count=10)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    request = {"certificate": sign_certificate("eur", 1, mesh.find_round("eur", 1, 1), "release", signers)}
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock")
    if gateway.call_method("Verify", request).get("verdict") != ACCEPT:
        raise RuntimeError("setup: the gateway did not accept")
    silent_listeners = []
    for node in MOVED_NODES:
        host, port = mesh.endpoints[node].split(":")
        mesh.stop_nodes([node])
        mesh.run_command("topology", "replace", f"node-{node}", "--host", f"127.0.0.{node}")
        mesh.load_endpoints()
        mesh.start_until_ready([node])
        if not os.environ.get("CONTROL"):
            silent_listeners.append(socket.create_server((host, int(port))))
    mesh.run_command("verify", "-", input_text=json.dumps(request))

    call_count = int(os.environ.get("CALL_COUNT", 4))
    for index in range(call_count):
        time.sleep(12 if index else 0)
        response = gateway.call_method("Verify", request)
        print(describe_response(response))
        if response.get("verdict") == ACCEPT:
            return None
    return f"expected an acceptance, as a new client gets; actual: all {call_count} calls got {response.get('reason')}"


run_scenario(run_test)
