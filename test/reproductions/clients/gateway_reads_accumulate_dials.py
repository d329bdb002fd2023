#!/usr/bin/env python3
"""Three nodes of group 1 hang. Services read that group's records through a gateway with 1,024 descriptors, 150 times a second.
Certificates of group 0 must still be decided. CONTROL=1 kills the nodes instead, so that dials fail at once."""
from client_support import *


def run_reads(directory):
    mesh = Mesh(f"{directory}/mesh", 10)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 0), "a", signers)
    record_request = {"committee": "eur", "epoch": 1, "round": mesh.find_round("eur", 1, 1)}
    gateway = Gateway(f"{mesh.directory}/client", f"{directory}/gateway.sock", ["prlimit", "--nofile=1024:1024"])
    if gateway.verify_certificate(certificate).get("verdict") != ACCEPT:
        raise RuntimeError("setup: the gateway gave no acceptance")
    for node in (5, 6, 7):
        mesh.processes[node].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    deadline = time.time() + 25

    def send_reads():
        while time.time() < deadline:
            threading.Thread(target=gateway.call_method, args=("GetRecord", record_request), daemon=True).start()
            time.sleep(1 / 150)

    threading.Thread(target=send_reads, daemon=True).start()
    max_descriptor_count, outcomes = 0, []
    while (start_time := time.time()) < deadline:
        outcomes.append((gateway.verify_certificate(certificate).get("verdict"), time.time() - start_time))
        max_descriptor_count = max(max_descriptor_count, len(os.listdir(f"/proc/{gateway.process.pid}/fd")))
        time.sleep(0.1)
    failures = [outcome for outcome in outcomes if outcome[0] != ACCEPT or outcome[1] > 2]
    print(f"descriptors {max_descriptor_count}; slowest call {max(seconds for _, seconds in outcomes):.2f} s; {len(failures)} of {len(outcomes)} failed")
    with open(gateway.log_path) as log:
        accept_errors = [line for line in log if "too many open files" in line]
    if accept_errors:
        return f"the gateway reached {max_descriptor_count} descriptors and logged {len(accept_errors)} errors: {accept_errors[0].strip()}"


run_scenario(run_reads)
