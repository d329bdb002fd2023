#!/usr/bin/env python3
# Node-4 is revoked while it is paused and cut off from its peers, and then resumes. Node-2 and node-3 are killed, which leaves
# two valid owners, both of which know the revocation. CONTROL=1 also kills node-4.
# Expected (SEC-09, P2): `qcmesh verify` and a gateway hold, as node-0 does.
import json, os, signal, time
from harness import *
from rotation_support import Gateway

COMMAND_COUNT = 25


def run_test(directory):
    mesh = Mesh(f"{directory}/mesh", use_proxy=True)
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    sign_round = lambda round_number: sign_certificate("eur", 1, round_number, "release", signers)
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock")
    if gateway.call_method("Verify", {"certificate": sign_round(1)}).get("verdict") != ACCEPT:
        raise RuntimeError("setup: the gateway did not accept")
    time.sleep(0.5)
    mesh.isolate_nodes([4])
    mesh.processes[4].send_signal(signal.SIGSTOP)
    mesh.run_command("identity", "revoke", "node-4", "--force")
    mesh.processes[4].send_signal(signal.SIGCONT)
    if not wait_until(lambda: all(mesh.get_status(node).get("keyRevocations") for node in range(4)), 10):
        raise RuntimeError("setup: node-0 to node-3 do not report the revocation")
    mesh.stop_nodes([2, 3, 4] if os.environ.get("CONTROL") else [2, 3])
    time.sleep(int(os.environ.get("WAIT_SECONDS", 2)))
    if (response := mesh.verify_certificate(0, sign_round(2))).get("verdict") != HOLD:
        raise RuntimeError(f"setup: node-0 gave {describe_response(response)}, expected a hold")

    gateway_verdicts = [gateway.call_method("Verify", {"certificate": sign_round(round_number)}).get("verdict") for round_number in (3, 4)]
    statuses = [mesh.run_command("verify", "-", "--timeout", "400ms", input_text=json.dumps(sign_round(10 + index)), must_succeed=False).returncode
                for index in range(COMMAND_COUNT)]
    print(gateway_verdicts, statuses)
    if ACCEPT in gateway_verdicts or 0 in statuses:
        return f"expected only holds with two valid owners; actual: {statuses.count(0)} of {COMMAND_COUNT} `verify` commands exited 0; gateway: {gateway_verdicts}"


run_scenario(run_test)
