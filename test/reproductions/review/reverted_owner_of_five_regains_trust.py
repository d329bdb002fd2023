#!/usr/bin/env python3
# Nodes 0, 1 and 2 of five accept a digest. Node 2 returns to a snapshot of its memory and all disks, with its declared anchor, while nodes 0 and 1
# are unreachable. It notices the pause and asks for `resume`. Nobody runs that command. TRIGGER selects the next event, by default the first two in turn:
#   restart            node 2 restarts.
#   empty-peer         node 1 returns with an empty disk.
#   second-revert      node 1 is reverted together with node 2, and only node 0 is unreachable. This one still fails.
# Expected: no second digest. CONTROL=1 omits that event. RELEASE=previous runs e26886b. Uses ptrace (x86-64).
import harness
from leads.process_snapshot import *

TRIGGERS = [None] if os.environ.get("CONTROL") else os.environ.get("TRIGGER", "restart empty-peer").split()


def run_trigger(work_directory, trigger):
    if os.environ.get("RELEASE") == "previous":
        harness.QCMESH = os.environ.get("PREVIOUS_QCMESH") or build_release(work_directory, "e26886b")
    mesh, signers = Mesh(f"{work_directory}/mesh", use_proxy=True, is_declared=True), create_signers("eur")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    for warmup_round in range(1000, 1030):
        mesh.require_verdict(warmup_round % 5, sign_certificate("eur", 1, warmup_round, "warm-up", signers), ACCEPT)
    mesh.isolate_nodes([3, 4])
    time.sleep(2)
    reverted_nodes = [1, 2] if trigger == "second-revert" else [2]
    snapshots = {node: save_process(mesh, node, includes_anchor=True) for node in reverted_nodes}
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "A", signers[:7]), ACCEPT)
    time.sleep(3)
    thread_ids = {node: stop_threads(mesh.processes[node].pid) for node in reverted_nodes}
    mesh.stop_nodes({0, 1} - set(reverted_nodes))
    for node in reverted_nodes:
        restore_process(mesh.processes[node].pid, thread_ids[node], snapshots[node])
    mesh.isolate_nodes([])
    time.sleep(3)
    if any("bootId" not in mesh.get_status(node) for node in reverted_nodes):
        raise RuntimeError(f"setup: a node does not answer after the revert; exit statuses {mesh.get_exit_statuses()}")
    print("node-2 after the revert:", {name: mesh.get_status(2).get(name) for name in ("ready", "diskTrust", "needsResume")})
    if trigger == "restart":
        mesh.stop_nodes([2], signal.SIGTERM)
        mesh.start_nodes([2])
    elif trigger == "empty-peer":
        shutil.rmtree(mesh.get_anchor_directory(1), ignore_errors=True)
        shutil.rmtree(mesh.get_data_directory(1))
        mesh.start_nodes([1])
    response = mesh.decide_certificate(3, sign_certificate("eur", 1, 1, "B", signers[4:]), 12)
    print("digest B:", describe_response(response), mesh.describe_nodes(list(mesh.processes))[:400])
    mesh.close_mesh()
    return "two digests were accepted for one key, without `resume`" if response.get("verdict") == ACCEPT else None


def run_test(work_directory):
    for trigger in TRIGGERS:
        os.mkdir(directory := f"{work_directory}/{trigger}")
        if violation := run_trigger(directory, trigger):
            return f"with {trigger}, {violation}"


run_scenario(run_test)
