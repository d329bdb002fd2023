#!/usr/bin/env python3
# Snapshots data/ during a prune, gets one acceptance, kills the nodes and rolls back data/ only. Each anchor is locked during the next start, which fails.
# Expected: the journals complete the snapshots, or the group holds for a restore. CONTROL=1 leaves the anchors unlocked.
import fcntl, os, shutil, signal, struct, threading, time
from storage.anchor_support import *

NODES, PRUNE_PENDING_OFFSET = range(3), 64


def is_prune_pending(data_directory):
    with open(f"{data_directory}/MANIFEST", "rb") as file:
        return struct.unpack_from("<Q", file.read(), PRUNE_PENDING_OFFSET)[0] == 1


def send_signal(mesh, node, signal_number):
    mesh.processes[node].send_signal(signal_number)


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)

    def send_releases(first_round):
        for round_number in range(first_round, 12000, 6):
            mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "release", signers), ACCEPT)

    threads = [threading.Thread(target=send_releases, args=(index,)) for index in range(6)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    mesh.stop_nodes([3, 4], signal.SIGTERM)
    first, second = (sign_certificate("eur", 1, 20000, text, signers[:7]) for text in ("first", "second"))
    mesh.get_status(0)
    line = {"committee": "eur", "epoch": 1, "throughRound": 3000}
    prune = threading.Thread(target=lambda: mesh.apply_registry([{"seal": line}, {"prune": line}], must_succeed=False))
    prune.start()
    running_nodes, deadline = set(NODES), time.monotonic() + 20
    while running_nodes:
        for node in [node for node in running_nodes if is_prune_pending(mesh.get_data_directory(node))]:
            send_signal(mesh, node, signal.SIGSTOP)
            running_nodes.remove(node)
        if time.monotonic() > deadline:
            raise RuntimeError(f"setup: nodes {running_nodes} were not seen to prune")
    time.sleep(0.1)
    for node in NODES:
        shutil.copytree(mesh.get_data_directory(node), f"{mesh.directory}/backup-{node}")
    for node in NODES:
        send_signal(mesh, node, signal.SIGCONT)
    mesh.require_verdict(0, first, ACCEPT)
    mesh.stop_nodes(NODES)

    for node in NODES:
        replace_tree(f"{mesh.directory}/backup-{node}", mesh.get_data_directory(node))
    anchors = [] if os.environ.get("CONTROL") == "1" else [os.open(mesh.get_anchor_directory(node), os.O_RDONLY) for node in NODES]
    for anchor in anchors:
        fcntl.flock(anchor, fcntl.LOCK_EX)
    mesh.start_nodes(range(5))
    if anchors and not wait_until(lambda: mesh.get_exit_statuses() == dict.fromkeys(NODES, 2), 30):
        return f"with locked anchors, the exit statuses are {mesh.get_exit_statuses()}, expected 2"
    for anchor in anchors:
        os.close(anchor)
    mesh.start_nodes(mesh.get_exit_statuses())
    response = mesh.decide_certificate(0, second, 8)
    print(f"second digest: {describe_response(response)}")
    prune.join()
    if response.get("verdict") == ACCEPT:
        return "a second digest was accepted after a rollback of data/ only, with all anchors intact"
    if response.get("verdict") != REFUSE and not mesh.wait_until_held(NODES):
        return f"the group neither decides nor asks for a restore: {mesh.describe_nodes(range(5))}"


run_scenario(run_test)
