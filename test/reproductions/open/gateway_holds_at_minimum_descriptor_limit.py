#!/usr/bin/env python3
# A gateway with the documented minimum of 32 descriptors (LIMIT) serves 12 callers in a mesh of six groups, each with two paused nodes.
# Expected (VER-23): every group decides. CONTROL=1 pauses no node.
import collections, concurrent.futures
from topology.revoke_support import *

NODE_COUNT, CALLER_COUNT, CERTIFICATE_COUNT = 30, 12, 48


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, NODE_COUNT)
    limit = os.environ.get("LIMIT", 32)
    for node in range(0 if IS_CONTROL else NODE_COUNT):
        if node % 5 < 2:
            mesh.processes[node].send_signal(signal.SIGSTOP)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock", ["prlimit", f"--nofile={limit}:{limit}"])
    for first_round in (1, 101):  # The first pass is a warm-up.
        certificates = [sign_certificate("eur", 1, first_round + index, "first", signers[:7]) for index in range(CERTIFICATE_COUNT)]
        with concurrent.futures.ThreadPoolExecutor(CALLER_COUNT) as executor:
            verdict_counts = collections.Counter(response.get("verdict") for response in executor.map(gateway.verify_certificate, certificates))
    if verdict_counts[ACCEPT] < 0.9 * CERTIFICATE_COUNT:
        return f"with {limit} descriptors the gateway accepted {verdict_counts[ACCEPT]} of {CERTIFICATE_COUNT} certificates, and is {gateway.get_health()}"


run_scenario(run_test)
