#!/usr/bin/env python3
# A gateway gets certificates just before their epoch is registered. Its retries reach group 1, in which three owners are paused.
# Expected: a call that ends with UNKNOWN_COMMITTEE has stored nothing; otherwise the hold is NO_MAJORITY.
import os, signal, time
from concurrent.futures import ThreadPoolExecutor
from harness import *
from gateway_support import start_gateway, verify_through_gateway


def run_trial(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", node_count=10)
    mesh.start_until_ready(range(10))
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    start_gateway(mesh, sign_certificate("eur", 1, mesh.find_round("eur", 1, 0), "first", signers))
    paused_nodes = [] if os.environ.get("CONTROL") else [7, 8, 9]
    for epoch in range(2, 7):
        for node in paused_nodes:
            mesh.processes[node].send_signal(signal.SIGSTOP)
        verify_through_gateway(sign_certificate("eur", 1, mesh.find_round("eur", 1, 0), "first", signers))
        with ThreadPoolExecutor(8) as executor:
            calls = [executor.submit(verify_through_gateway, sign_certificate("eur", epoch, index, "release", signers)) for index in range(8)]
            time.sleep(0.1)
            mesh.register_committee("eur", epoch, signers)
        for node in paused_nodes:
            mesh.processes[node].send_signal(signal.SIGCONT)
        time.sleep(1)
        for round_number, call in enumerate(calls):
            record = mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": epoch, "round": round_number})
            statement_count, mark_count = len(record.get("statements", [])), len(record.get("marks", []))
            print(f"epoch {epoch} round {round_number}: {call.result().get('reason')}, {statement_count} statements, {mark_count} marks")
            if call.result().get("reason") == "REASON_UNKNOWN_COMMITTEE" and statement_count:
                return f"the key's only call ended with UNKNOWN_COMMITTEE, but its record has {statement_count} statements and {mark_count} mark"


run_scenario(run_trial)
