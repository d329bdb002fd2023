#!/usr/bin/env python3
# All five nodes are killed just after an acceptance. anchor.bin is deleted but its marker stays, and data/ returns to a snapshot from just before.
# Expected (README: only anchors "deleted with their markers" hide a rollback): no second digest. CONTROL=1 keeps anchor.bin. IDLE_SECONDS delays the kill.
from topology.revoke_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    for node in NODES:
        mesh.get_status(node)
    earlier, first = sign_certificate("eur", 1, 100, "earlier", signers[:7]), sign_certificate("eur", 1, 1, "first", signers[:7])
    time.sleep(1)
    mesh.require_verdict(0, earlier, ACCEPT)  # A throttled rename of the markers would now wait.
    start_time = time.monotonic()
    time.sleep(0.01)
    for node in NODES:
        mesh.processes[node].send_signal(signal.SIGSTOP)
    for node in NODES:
        shutil.copytree(mesh.get_data_directory(node), f"{mesh.directory}/snapshot-{node}", ignore=shutil.ignore_patterns("RESERVE"))
    for node in NODES:
        mesh.processes[node].send_signal(signal.SIGCONT)
    mesh.require_verdict(0, first, ACCEPT)
    time.sleep(float(os.environ.get("IDLE_SECONDS", 0)))
    mesh.stop_nodes(NODES)
    print(f"{time.monotonic() - start_time:.3f} s between the earlier acceptance and the exits")
    mesh.restore_snapshot(NODES, "snapshot")
    for node in NODES:
        if not IS_CONTROL:
            os.remove(f"{mesh.directory}/nodes/node-{node}/anchor.bin")
    print("markers:", [os.path.basename(path) for path in glob.glob(f"{mesh.directory}/nodes/node-0/anchor.bin*")])
    mesh.start_nodes(NODES)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "second", signers[4:]), 5)
    print(describe_response(response))
    if response.get("verdict") == ACCEPT:
        return "a second digest was accepted although every marker survived"


run_scenario(run_test)
