#!/usr/bin/env python3
# For one node after another: a flipped bit destroys an acceptance, the node recovers, is killed, loses the content of its journal, and recovers.
# Expected: at most one disk is ever stale, so the group refuses a second digest for the key.
# CONTROL=1 leaves the journals intact.
import glob, hashlib, os, signal, time
from storage.anchor_support import *

DIGEST = hashlib.sha256(b"first").digest()


def flip_bit_in_record(data_directory):
    for path in glob.glob(f"{data_directory}/*.log"):
        with open(path, "r+b") as file:
            offset = file.read().find(DIGEST)
            if offset >= 0:
                os.pwrite(file.fileno(), bytes([DIGEST[0] ^ 1]), offset)
                return
    raise RuntimeError(f"setup: no segment in {data_directory} has the record")


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(range(5))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "first", signers[:7]), ACCEPT)
    for round_number in range(2, 6):  # Anti-entropy moves every cursor beyond the first record.
        mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "other", signers[:7]), ACCEPT)
        time.sleep(1.5)

    for node in range(3):
        mesh.stop_nodes([node], signal.SIGTERM)
        flip_bit_in_record(mesh.get_data_directory(node))
        mesh.start_until_ready([node])
        mesh.stop_nodes([node])
        if os.environ.get("CONTROL") != "1":
            with open(path := get_journal_path(mesh, node), "r+b") as file:
                file.write(bytes(os.path.getsize(path)))
        mesh.start_until_ready([node])
        time.sleep(2)
        if not mesh.wait_until_ready(range(5)):
            raise RuntimeError("setup: the nodes are not all ready")
        print(f"node-{node} has recovered twice, and all five nodes are ready")

    time.sleep(6)
    mesh.stop_nodes([3, 4], signal.SIGTERM)
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 1, "second", signers[:7]), 15)
    print(f"second digest: {describe_response(response)}")
    if response.get("verdict") == ACCEPT:
        return "two digests were accepted for one key, although at most one disk was stale at any time"
    if response.get("verdict") != REFUSE:
        raise RuntimeError("the second digest got no verdict")


run_scenario(run_test)
