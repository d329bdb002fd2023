#!/usr/bin/env python3
"""The nodes' certificates are renewed in time. When the earlier ones expire, a running gateway must still serve reads and health.
CONTROL=1 starts the gateway after the renewal."""
from client_support import *

VALIDITY_SECONDS = 30


def run_renewal(directory):
    mesh = Mesh(f"{directory}/mesh")
    node_directories = [f"{mesh.directory}/nodes/node-{node}" for node in range(5)]
    mesh.run_command("identity", "renew", "--validity", f"{VALIDITY_SECONDS}s", *node_directories)
    expiry_time = time.time() + VALIDITY_SECONDS
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    if IS_CONTROL:
        mesh.run_command("identity", "renew")
        time.sleep(2)
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock")
    if not wait_until(lambda: gateway.get_health() == "SERVING_STATUS_SERVING" or gateway.get_health() == "SERVING", 8):
        raise RuntimeError(f"setup: the gateway's health is {gateway.get_health()}")
    mesh.run_command("identity", "renew", *node_directories)
    print(f"renewed {expiry_time - time.time():.0f} s before the expiry")
    failures = []
    while (offset := time.time() - expiry_time) < int(os.environ.get("OBSERVATION_SECONDS", 30)):
        health, listed = gateway.get_health(), gateway.call_method("ListEvidence", {})
        failures = [] if "code" not in listed and "NOT_SERVING" not in health else failures + [f"{health}; ListEvidence: {listed}"]
        time.sleep(2)
    print("Verify:", describe_response(gateway.verify_certificate(sign_certificate("eur", 1, 1, "a", signers))))
    print("status exits", mesh.run_command("status", must_succeed=False).returncode)
    if failures:
        return f"{offset:.0f} s after the replaced certificates expired, the last {len(failures)} probes failed: {failures[-1]}"


run_scenario(run_renewal)
