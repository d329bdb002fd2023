#!/usr/bin/env python3
# Two lagging owners endorse a refused certificate, and a third owner stops. 48 callers of one identity then submit it, 2 ms apart.
# Expected: all get a refusal. CONTROL=1 stops no owner.
from concurrent.futures import ThreadPoolExecutor
from collections import Counter
from open.scenario_support import *

def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, use_proxy=True)
    mesh.isolate_nodes([3, 4])
    lines = [{"lineage": {"id": "snapshot"}}] + [{"lineage": {"id": s.id, "parents": ["snapshot"]}} for s in signers[:3]]
    mesh.apply_registry(lines)
    certificate = sign_certificate("eur", 1, 1, "cloned", signers[:7])
    require_condition(lambda: mesh.verify_certificate(4, certificate).get("verdict") == HOLD, "a hold at node-4")
    mesh.stop_nodes([] if IS_CONTROL else [2], signal.SIGTERM)
    mesh.isolate_nodes([])
    time.sleep(6)
    barrier = threading.Barrier(48)
    def submit_certificate(index):
        mesh.get_status(0)
        barrier.wait()
        time.sleep(index * 0.002)
        start = time.monotonic()
        return mesh.verify_certificate(0, certificate).get("reason"), time.monotonic() - start
    with ThreadPoolExecutor(48) as pool:
        results = list(pool.map(submit_certificate, range(48)))
    reasons = Counter(reason for reason, _ in results)
    print(dict(reasons), "median ms:", round(1000 * sorted(seconds for _, seconds in results)[24]))
    if reasons["REASON_OVERLOADED"]:
        return f"{reasons['REASON_OVERLOADED']} of 48 calls are held as OVERLOADED"

run_scenario(run_test)
