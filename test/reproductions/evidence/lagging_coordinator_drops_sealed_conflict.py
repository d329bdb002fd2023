#!/usr/bin/env python3
# A service re-checks sealed keys in bulk at node-4, beyond the quota of 200 a second. The link between node-0 and node-4 is down, so node-4 misses an
# acceptance until anti-entropy copies it. The key is sealed, and one signer's conflicting statement arrives at node-4 at once. This is done for four signers.
# Expected (docs/guarantees.md): evidence, because the first statement has a record. CONTROL=1 leaves the link up; CONTROL=2 omits the bulk re-check.
import itertools, multiprocessing
from open.scenario_support import *

CONTROL, ATTEMPT_COUNT = os.environ.get("CONTROL"), 4


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    others, is_done, recheck_count = create_signers("usd"), multiprocessing.Event(), multiprocessing.Value("i", 0)
    mesh.register_committee("usd", 1, others)
    mesh.register_committee("eur", 2, signers)
    mesh.apply_registry([{"seal": {"committee": "usd", "epoch": 1}}])

    def recheck_sealed_keys(rounds):
        mesh.thread_state = threading.local()
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        while not is_done.is_set() and CONTROL != "2":
            mesh.verify_certificate(4, sign_certificate("usd", 1, next(rounds), "release", others[:1]))
            recheck_count.value += 1

    mesh.is_blocked = lambda source, destination: source is None or CONTROL != "1" and {source, destination} == {0, 4}
    mesh.isolate_nodes([])
    for index in range(32):
        multiprocessing.Process(target=recheck_sealed_keys, args=(itertools.count(index, 32),), daemon=True).start()
    time.sleep(10)
    for index in range(ATTEMPT_COUNT):
        conflict = sign_certificate("eur", 1, index, "second", [signers[index]])
        mesh.require_verdict(0, sign_certificate("eur", 1, index, "first", signers), ACCEPT)
        mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 1, "throughRound": index}}])
        print(describe_response(mesh.require_verdict(4, conflict, REFUSE)))
        time.sleep(1.5)
    is_done.set()
    mesh.is_blocked = lambda source, destination: source is None
    time.sleep(5)
    proof_count = len(mesh.call_method(0, "ListEvidence", {})["evidence"])
    print(f"{recheck_count.value} re-checks")
    if proof_count < ATTEMPT_COUNT:
        return f"{proof_count} of {ATTEMPT_COUNT} equivocators have evidence; their next certificate: {describe_response(mesh.decide_certificate(0, sign_certificate('eur', 2, 1, 'next', signers)))}"


run_scenario(run_test)
