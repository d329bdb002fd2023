#!/usr/bin/env python3
# Each owner has saved 8,192 certificates for pruned keys. node-4 is down during the next 8,110, which include ten committees' first digests.
# It returns on its disk. Each node's disk is then replaced, one at a time and after the copies have ended, and the nodes later restart.
# Expected (docs/operations.md; DUR-04): the last 8,192 certificates survive, so each second digest becomes evidence.
# CONTROL=1 keeps node-4 running. MODE=restart keeps the outage, and replaces no disk.
from open.scenario_support import *
from concurrent.futures import ThreadPoolExecutor


def run_test(work_directory):
    mesh, filler_signers = start_mesh(work_directory)
    committees = {f"committee-{index}": create_signers(f"committee-{index}") for index in range(10)}
    for name, signers in committees.items():
        mesh.register_committee(name, 1, signers)
    mesh.apply_registry([{kind: {"committee": name, "epoch": 1, "throughRound": 10**6}} for name in [*committees, "eur"] for kind in ("seal", "prune")])
    wait_for_registry(mesh, NODES)

    def submit_fillers(first_round, count):
        start = time.monotonic()

        def submit_filler(index):  # The rate stays below the 200 a second that an owner saves.
            time.sleep(max(0, start + index / 185 - time.monotonic()))
            mesh.require_verdict(index % 4, sign_certificate("eur", 1, first_round + index, "filler", filler_signers[:1]), REFUSE)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(submit_filler, range(count)))

    submit_fillers(1, 8200)
    if not IS_CONTROL:
        mesh.stop_nodes([4], signal.SIGTERM)
    for index, (name, signers) in enumerate(committees.items()):
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "first", signers[:7]), REFUSE)
        submit_fillers(10000 + 1000 * index, 810)
    if not IS_CONTROL:
        mesh.start_until_ready([4])
    time.sleep(5)
    for is_refill in (os.environ.get("MODE") != "restart", False):
        for node in NODES:
            mesh.stop_nodes([node], signal.SIGTERM)
            if is_refill:
                mesh.replace_data(node, None)
            mesh.start_until_ready([node])
            time.sleep(6 if is_refill else 2)
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "second", signers[4:]), REFUSE)
    wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3 * len(committees), 10)
    evidence = json.dumps(mesh.call_method(0, "ListEvidence", {}))
    if missing := [name for name, signers in committees.items() if signers[5].public_key not in evidence]:
        return f"the conflicts of {missing} left no evidence"


run_scenario(run_test)
