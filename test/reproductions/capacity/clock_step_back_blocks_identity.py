#!/usr/bin/env python3
# The verifiers' clocks are one hour ahead. A service sends a burst of 64 calls, all accepted, for which it is throttled by milliseconds.
# Later the clocks are stepped to the correct time. Expected: the idle mesh goes on answering that service.
import re, urllib.request
from harness import *
from process_clock import set_clock_offset

sys.path.append(os.environ["HARNESS_DIRECTORY"] + "/history")
from gateway_support import start_gateway, verify_through_gateway

IS_CONTROL = os.environ.get("CONTROL") == "1"
OFFSET_SECONDS = int(os.environ.get("OFFSET_SECONDS", 3600))
BURST_CALL_COUNT, OBSERVATION_SECONDS = 64, int(os.environ.get("OBSERVATION_SECONDS", 18))


def send_burst(mesh, node, certificates):
    connections = [http.client.HTTPSConnection(mesh.endpoints[node], context=mesh.tls_context, timeout=10) for _ in certificates]
    bodies = [json.dumps({"certificate": certificate}).encode() for certificate in certificates]
    for connection in connections:
        connection.connect()
    for connection, body in zip(connections, bodies):
        connection.request("POST", "/qcmesh.v1.VerifierService/Verify", body, {"Content-Type": "application/json"})
    for connection in connections:
        response = json.loads(connection.getresponse().read())
        connection.close()
        if response.get("verdict") != ACCEPT:
            raise RuntimeError(f"setup: node-{node} answered {describe_response(response)}, expected {ACCEPT}")


def get_paused_seconds(mesh, node):
    host, api_port = mesh.endpoints[node].split(":")
    metrics = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{host}:{int(api_port) + 2}/metrics", timeout=5).read().decode()
    return float(re.search(r"^qcmesh_\w*paused_seconds_total\S* (\S+)", metrics, re.MULTILINE)[1])


def check_clock_step(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.run_command("identity", "issue", "bank-2/payments", "--output", f"{directory}/other")
    other_context = mesh.load_tls_context(f"{directory}/other")
    certificate = sign_certificate("eur", 1, 5000, "release", signers)
    start_gateway(mesh, certificate)

    def get_json_verdict(node, tls_context=None):
        response = mesh.call_method(node, "Verify", {"certificate": certificate}, tls_context=tls_context)
        return response.get("verdict") or response["message"]

    for node in range(5):
        set_clock_offset(mesh.processes[node], OFFSET_SECONDS)
        get_json_verdict(node, other_context)  # Only a verifier with two active identities throttles valid calls.
        burst = [sign_certificate("eur", 1, node * BURST_CALL_COUNT + index, "release", signers) for index in range(BURST_CALL_COUNT)]
        if not wait_until(lambda: send_burst(mesh, node, burst) or get_paused_seconds(mesh, node) > 0, 8):
            raise RuntimeError(f"setup: node-{node} throttled no burst")
    print("throttled for", [f"{get_paused_seconds(mesh, node) * 1000:.0f} ms" for node in range(5)])
    time.sleep(2)

    for node in range(5):
        set_clock_offset(mesh.processes[node], OFFSET_SECONDS if IS_CONTROL else 0)
    step_time, results = time.monotonic(), []
    get_json_verdict(0, other_context)
    while (elapsed_seconds := time.monotonic() - step_time) < OBSERVATION_SECONDS:
        response = verify_through_gateway(certificate)
        gateway_result = response.get("reason") or response["message"]
        json_verdict = get_json_verdict(0)
        print(f"+{elapsed_seconds:.0f} s: JSON: {json_verdict}; gateway: {gateway_result}")
        results.append((response.get("verdict"), json_verdict))
        time.sleep(1)
    print(f"other identity: {get_json_verdict(0, other_context)}; `qcmesh status` exits with status {mesh.run_command('status', must_succeed=False).returncode}")
    gateway_failure_count, json_failure_count = (sum(verdict != ACCEPT for verdict in verdicts) for verdicts in zip(*results))
    if gateway_failure_count or json_failure_count:
        return (f"after the clocks were corrected, the idle mesh left {gateway_failure_count} of {len(results)} gateway calls "
                f"and {json_failure_count} of {len(results)} JSON calls undecided")
    return None


run_scenario(check_clock_step)
