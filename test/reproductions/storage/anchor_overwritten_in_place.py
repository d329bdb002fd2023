#!/usr/bin/env python3
# Replaces the anchors of running, idle nodes with older ones by cp, which keeps the inode. 5 s later, stops the nodes and rolls back data/ only.
# Expected: each node writes its anchor again within about 1 s, so the group holds. CONTROL=1 replaces them by rename instead.
import os, shutil, signal, time
from harness import *

NODES = range(5)


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(NODES)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    time.sleep(1)
    anchors = [f"{mesh.directory}/nodes/node-{node}/anchor.bin" for node in NODES]
    for path in anchors:
        shutil.copyfile(path, f"{path}.old")
    mesh.create_snapshot(NODES, "backup")
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    time.sleep(6)
    for path in anchors:
        (os.rename if os.environ.get("CONTROL") == "1" else shutil.copyfile)(f"{path}.old", path)
    time.sleep(5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, "backup")
    mesh.start_nodes(NODES)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "second", signers[:7]), 8)
    print(f"second digest: {describe_response(response)}")
    if response.get("verdict") == ACCEPT:
        return "the replaced anchors were not written again within 5 s or at shutdown, and a second digest was accepted after a rollback of data/"


run_scenario(run_test)
