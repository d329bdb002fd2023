#!/usr/bin/env python3
"""A caller opens 2,040 connections to a gateway and sends nothing yet. 1,200 keep-alive connections then make one Verify call each,
in batches of 50. No call may take over 2 s. CONTROL=1 omits the unused connections."""
import http.client, json, os, socket, subprocess, time
from harness import *


def run_calls(directory):
    mesh, signers = Mesh(f"{directory}/mesh", 3, 3), create_signers("bank")
    mesh.start_until_ready(range(3))
    mesh.register_committee("bank", 1, signers)
    address = ("127.0.0.1", BASE_PORT + 190)
    mesh.processes["gateway"] = subprocess.Popen([os.environ.get("GATEWAY", QCMESH), "gateway", "--directory", mesh.directory, "--trust-local-users", "--listen", "%s:%d" % address], stderr=subprocess.DEVNULL)
    body = json.dumps({"certificate": sign_certificate("bank", 1, 1, "head", signers[:7])}).encode()
    time.sleep(2)
    connections, latencies = [] if os.environ.get("CONTROL") else [socket.create_connection(address) for _ in range(2040)], []
    for _ in range(24):
        start, batch = time.monotonic(), [http.client.HTTPConnection(*address, timeout=30) for _ in range(50)]
        for connection in batch:
            connection.request("POST", "/qcmesh.v1.VerifierService/Verify", body, {"Content-Type": "application/json"})
        for connection in batch:
            assert "verdict" in json.loads(connection.getresponse().read())
        connections += batch
        latencies.append(time.monotonic() - start)
    summary = f"the slowest batch of 50 calls, at index {latencies.index(max(latencies))}, took {max(latencies):.2f} s; median {sorted(latencies)[22]:.2f} s"
    print(summary)
    if max(latencies) > 2:
        return summary


run_scenario(run_calls)
