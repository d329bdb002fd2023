#!/usr/bin/env python3
# A gateway's last verdict came from group 0. An epoch is registered and reaches all nodes, and group 0 is then paused.
# Expected: the gateway's next call, for a key of that epoch in group 1, is accepted.
import os, signal, time
from harness import *
from gateway_support import measure_call, start_gateway


def run_trial(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", node_count=10)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    last_group = 1 if os.environ.get("CONTROL") else 0
    first_certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, last_group), "first", signers)
    start_gateway(mesh, first_certificate)
    time.sleep(0.5)
    measure_call(first_certificate)
    mesh.register_committee("eur", 2, signers)
    time.sleep(2)
    certificate = sign_certificate("eur", 2, mesh.find_round("eur", 2, 1), "release", signers)
    for node in range(5):
        mesh.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(0.2)
    reason, duration = measure_call(certificate)
    print(f"gateway: {reason} after {duration:.2f} s; repeated: {measure_call(certificate)}")
    mesh.require_verdict(5, certificate, ACCEPT)
    if reason != "REASON_QUORUM_MET":
        return f"a key whose five owners are ready got {reason} after {duration:.2f} s"


run_scenario(run_trial)
