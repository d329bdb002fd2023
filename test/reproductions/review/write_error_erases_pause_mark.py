#!/usr/bin/env python3
# Nodes 0, 1 and 2 of five accept a digest. Node 2 returns to a snapshot of its memory and all disks, with its declared anchor, while nodes 0 and 1
# are down. Its writes fail for the first 2 s after the revert (RLIMIT_FSIZE), so it reopens its store.
# Expected: it still asks for `resume`, and no second digest is accepted. CONTROL=1 omits the write errors. RELEASE=previous runs e26886b. Uses ptrace (x86-64).
import harness, resource
from leads.process_snapshot import *


def run_test(work_directory):
    if os.environ.get("RELEASE") == "previous":
        harness.QCMESH = os.environ.get("PREVIOUS_QCMESH") or build_release(work_directory, "e26886b")
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True, is_declared=True), create_signers("eur")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    for warmup_round in range(1000, 1030):
        mesh.require_verdict(warmup_round % 5, sign_certificate("eur", 1, warmup_round, "warm-up", signers), ACCEPT)
    mesh.isolate_nodes([3, 4])
    time.sleep(2)
    process_id, snapshot = mesh.processes[2].pid, save_process(mesh, 2, includes_anchor=True)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "A", signers[:7]), ACCEPT)
    time.sleep(3)
    thread_ids = stop_threads(process_id)
    mesh.stop_nodes([0, 1])
    if not os.environ.get("CONTROL"):
        resource.prlimit(process_id, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    restore_process(process_id, thread_ids, snapshot)
    time.sleep(2)
    resource.prlimit(process_id, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY, resource.RLIM_INFINITY))
    mesh.isolate_nodes([])
    if not wait_until(lambda: "bootId" in mesh.get_status(2), 20):
        raise RuntimeError(f"setup: node-2 does not answer after the revert; exit statuses {mesh.get_exit_statuses()}")
    response = mesh.decide_certificate(3, sign_certificate("eur", 1, 1, "B", signers[4:]), 15)
    print("digest B:", describe_response(response), mesh.describe_nodes([2])[:160])
    return "two digests were accepted for one key, without `resume`" if response.get("verdict") == ACCEPT else None


run_scenario(run_test)
