#!/usr/bin/env python3
# Nodes 3 and 4 are cut off during LOAD_SECONDS of load. The partition ends, and nodes 0 and 1 stop (STOPPED_COUNT=1: only node-0).
# Expected: GetRecord works whenever Verify does, with two owners down. CONTROL=1 omits the partition.
from open.scenario_support import *
from concurrent.futures import ThreadPoolExecutor


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)

    def read_record(node, round_number):
        start = time.monotonic()
        response = mesh.call_method(node, "GetRecord", {"committee": "eur", "epoch": 1, "round": round_number})
        if response.get("marks") == []:
            raise RuntimeError(f"round {round_number} has lost its mark")
        return response.get("code", "ok"), round(time.monotonic() - start, 2)

    def accept_and_read(round_number, nodes):
        accept_first_digest(mesh, signers, round_number, node=random.choice(nodes))
        return read_record(random.choice(nodes), round_number)

    def print_reads(label, first_round, nodes):
        with ThreadPoolExecutor(12) as pool:
            results = list(pool.map(lambda r: accept_and_read(r, nodes), range(first_round, first_round + 400)))
        print(label, "failed", sum(code != "ok" for code, _ in results), "of 400; slowest", max(seconds for _, seconds in results))

    print_reads("plain", 1000, NODES)
    mesh.isolate_nodes([] if IS_CONTROL else [3, 4])
    load = mesh.run_command("load", "--yes", "--rate", os.environ.get("RATE", 4000), "--duration", os.environ.get("LOAD_SECONDS", "40") + "s", "--committees", 50,
                            "--signers", 1000, "--conflict-rate", 0, must_succeed=False)
    print("load exit status", load.returncode, load.stdout[:160])
    for round_number in range(1, 101):
        accept_first_digest(mesh, signers, round_number)
    mesh.stop_nodes(range(int(os.environ.get("STOPPED_COUNT", 2))))
    mesh.isolate_nodes([])
    start, failure_count = time.monotonic(), 0
    accept_first_digest(mesh, signers, 500, node=2)
    print("first acceptance after", round(time.monotonic() - start, 2))
    for round_number in range(1, 41):
        code, seconds = read_record(2 + round_number % 3, round_number)
        if code != "ok" or seconds > 0.3:
            verdict = mesh.verify_certificate(2, sign_certificate("eur", 1, 500 + round_number, "first", signers)).get("verdict")
            print(round(time.monotonic() - start, 2), code, seconds, verdict)
            failure_count += code != "ok" and verdict == ACCEPT
    print_reads("two down", 2000, [2, 3, 4])
    return failure_count and f"{failure_count} reads of accepted keys failed while the remaining owners accepted certificates"


run_scenario(run_test)
