#!/usr/bin/env python3
"""One owner is paused, and a caller asks a gateway for GetStatus at most 100 times a second. CONTROL=1 pauses no owner."""
import http.client, os, signal, subprocess, time
from harness import *


def count_descriptors(directory):
    mesh, address = Mesh(f"{directory}/mesh", 3, 3), f"127.0.0.1:{BASE_PORT + 190}"
    mesh.start_until_ready(range(3))
    if not os.environ.get("CONTROL"):
        mesh.processes[2].send_signal(signal.SIGSTOP)
    gateway = mesh.processes["gateway"] = subprocess.Popen([os.environ.get("GATEWAY", QCMESH), "gateway", "--directory", mesh.directory, "--trust-local-users", "--listen", address])
    time.sleep(2)
    connection = http.client.HTTPConnection(address, timeout=10)
    for _ in range(1000):
        connection.request("POST", "/qcmesh.v1.VerifierService/GetStatus", "{}", {"Content-Type": "application/json"})
        connection.getresponse().read()
        time.sleep(0.01)
    descriptor_count = len(os.listdir(f"/proc/{gateway.pid}/fd"))
    print(descriptor_count, "descriptors")
    if descriptor_count > 100:
        return f"the gateway has {descriptor_count} descriptors, expected at most 100"


run_scenario(count_descriptors)
