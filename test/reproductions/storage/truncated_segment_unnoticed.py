#!/usr/bin/env python3
# Truncates the active log segment of a running node to zero bytes, waits 5 s, and sends releases that need this node's vote.
# Expected: the node stops acknowledging within 2 s of the truncation. CONTROL=1 deletes the segment instead.
import glob, os, signal, time
from harness import *


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes([3, 4], signal.SIGTERM)
    segment = glob.glob(f"{mesh.get_data_directory(0)}/*.log")[0]
    for round_number in range(1, 1000):
        mesh.require_verdict(1, sign_certificate("eur", 1, round_number, "release", signers[:7]), ACCEPT)
        if os.path.getsize(segment) > 100_000:
            break
    time.sleep(1)
    print(f"the segment has {os.path.getsize(segment)} bytes after {round_number} acceptances")
    if os.environ.get("CONTROL") == "1":
        os.unlink(segment)
    else:
        os.truncate(segment, 0)
    start_time, accepted_count, last_delay = time.monotonic(), 0, 0
    time.sleep(5)
    for round_number in range(1000, 1100):
        if mesh.verify_certificate(1, sign_certificate("eur", 1, round_number, "release", signers[:7])).get("verdict") != ACCEPT:
            break
        accepted_count, last_delay = accepted_count + 1, time.monotonic() - start_time
        time.sleep(0.5)
    if accepted_count:
        return f"node-0 acknowledged {accepted_count} releases, the last {last_delay:.0f} s after its log was truncated to zero bytes"


run_scenario(run_test)
