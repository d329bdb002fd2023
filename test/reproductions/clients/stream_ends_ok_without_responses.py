#!/usr/bin/env python3
"""Trigger: a gRPC client closes the sending side of VerifyStream, and the stream's deadline passes before the responses, because
the group has no majority. Expected: the status DEADLINE_EXCEEDED, and OK only after a response to each request.
CONTROL=1 uses a deadline that outlasts the holds.
"""
from support import *

STREAM_COUNT = 1500


def run_test(work_directory):
    program = build_go_program("stream_deadline_client.go.txt", work_directory)
    mesh = Mesh(f"{work_directory}/mesh", 6, 6)
    mesh.start_until_ready(range(6))
    signers = create_signers("bank")
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, 1, "release", signers)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    mesh.require_verdict(0, certificate, ACCEPT)
    with open(request_path := f"{work_directory}/request.json", "w") as file:
        json.dump({"certificate": certificate}, file)
    mesh.stop_nodes([3, 4, 5])
    failures = []
    for name, target in (("gateway", f"unix:{gateway.socket_path}"), ("verifier", mesh.endpoints[0])):
        counts = json.loads(subprocess.check_output([program, f"{mesh.directory}/client", target, request_path, "10s" if IS_CONTROL else "250ms", str(STREAM_COUNT)]))
        print(f"{name}: {counts}")
        if count := counts.get("OK with 0 responses"):
            failures.append(f"{count} of {STREAM_COUNT} streams at the {name} ended with OK and no response")
    return "; ".join(failures)


run_scenario(run_test)
