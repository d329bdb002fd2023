#!/usr/bin/env python3
# Three owners have a mark. A read is answered by one of them and by two owners that have not copied the mark yet. That owner then fails.
# Expected (docs/api.md, GetRecord): a majority has saved the time and the client, so no later read names a later endorsement.
# CONTROL=1 lets anti-entropy run before the first read.
from open.scenario_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    administrator_context = mesh.load_tls_context(f"{mesh.directory}/admin")

    def read_stamp(node, round_number):
        for _ in range(20):
            record = mesh.call_method(node, "GetRecord", {"committee": "eur", "epoch": 1, "round": round_number}, tls_context=administrator_context)
            if "marks" in record:
                return {name: value for name, value in record["marks"][0].items() if name == "client" or "ime" in name}
        raise RuntimeError(f"setup: no read at node-{node}")

    for round_number in range(1, 9):
        certificate = sign_certificate("eur", 1, round_number, "first", signers)
        mesh.isolate_nodes([2])
        mesh.call_method(2, "Verify", {"certificate": certificate}, tls_context=administrator_context)
        mesh.isolate_nodes([3, 4])
        mesh.require_verdict(0, certificate, ACCEPT)
        mesh.isolate_nodes([0, 1])
        time.sleep(4 if IS_CONTROL else 0)
        first = read_stamp(2, round_number)
        mesh.stop_nodes([2])
        mesh.isolate_nodes([])
        second = read_stamp(0, round_number)
        print(round_number, first, second)
        if first != second:
            return f"the first read returned {first}, and the second {second}"
        mesh.start_until_ready([2])


run_scenario(run_test)
