#!/usr/bin/env python3
# Kills all nodes, flips one bit in a different acceptance on each disk, starts them, and runs restore. Every acceptance has four intact copies.
# Expected: a salvage keeps every record that verifies, so GetRecord still lists all acceptances. CONTROL=1 stops the nodes with SIGTERM.
import glob, hashlib, json, os, signal
from harness import *

NODES = range(5)


def get_digest(round_number):
    return hashlib.sha256(f"release {round_number}".encode()).digest()


def read_segments(mesh, node):
    contents = []
    for path in glob.glob(f"{mesh.get_data_directory(node)}/*.log"):
        with open(path, "rb") as file:
            contents.append(file.read())
    return b"".join(contents)


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(NODES)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    rounds, remaining_count = [], 22
    while remaining_count:  # Until each segment has a batch, and each journal has later commits.
        rounds.append(len(rounds) + 1)
        mesh.require_verdict(0, sign_certificate("eur", 1, rounds[-1], f"release {rounds[-1]}", signers[:7]), ACCEPT)
        remaining_count -= all(get_digest(len(NODES)) in read_segments(mesh, node) for node in NODES)
        if len(rounds) > 5000:
            raise RuntimeError("setup: the segments lack the first records")
    mesh.stop_nodes(NODES, signal.SIGTERM if os.environ.get("CONTROL") == "1" else signal.SIGKILL)
    for node in NODES:
        digest = get_digest(node + 1)
        with open(sorted(glob.glob(f"{mesh.get_data_directory(node)}/*.log"))[0], "r+b") as file:
            os.pwrite(file.fileno(), bytes([digest[0] ^ 1]), file.read().index(digest))

    def count_intact_records():
        content = read_segments(mesh, 0)
        return sum(content.count(get_digest(round_number)) >= 2 for round_number in segment_rounds)

    segment_rounds = [round_number for round_number in rounds if get_digest(round_number) in read_segments(mesh, 0)]
    intact_count = count_intact_records()
    mesh.start_nodes([0])
    wait_until(lambda: "nodeId" in mesh.get_status(0), 10)
    print(f"node-0, started alone, kept {count_intact_records()} of the {intact_count} intact records in its segment")
    mesh.start_nodes(NODES[1:])
    if not mesh.wait_until_ready(NODES, 5):
        mesh.run_command("restore")
    lost_rounds = []
    for round_number in rounds:
        record = mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 1, "round": round_number})
        if "code" in record:
            raise RuntimeError(f"GetRecord of round {round_number}: {record}")
        if encode_base64(get_digest(round_number)) not in json.dumps(record["marks"]):
            lost_rounds.append(round_number)
    if lost_rounds:
        return f"{len(lost_rounds)} of {len(rounds)} acceptances are on no disk any more, although each had at least four intact copies"


run_scenario(run_test)
