#!/usr/bin/env python3
# Nodes 0 to 2 accept a digest. Nodes 3 and 4 have no peer links, and endorse a second digest, which gets a hold.
# The partition ends while node-2 restarts with its own disk, and a caller reads the records meanwhile.
# Expected: the second digest, which three intact disks refuse, is not listed in the end. CONTROL=1 omits the reads, CONTROL=2 the restart.
from open.scenario_support import *
from concurrent.futures import ThreadPoolExecutor
CONTROL, ROUND_COUNT = os.environ.get("CONTROL"), 6


def run_test(work_directory):
    mesh = Mesh(f"{work_directory}/mesh", use_proxy=True)
    mesh.start_until_ready(NODES)
    rounds, pool = range(1, ROUND_COUNT + 1), ThreadPoolExecutor(2 * ROUND_COUNT)
    for trial in range(5):
        name = f"committee-{trial}"
        signers = create_signers(name)
        mesh.register_committee(name, 1, signers)
        wait_for_registry(mesh, NODES)

        def read_marks(round_number):
            return mesh.call_method(0, "GetRecord", {"committee": name, "epoch": 1, "round": round_number}).get("marks", [])

        mesh.isolate_nodes([3, 4])
        second = [sign_certificate(name, 1, r, "second", signers[4:]) for r in rounds]
        list(pool.map(lambda r: mesh.require_verdict(0, sign_certificate(name, 1, r, "first", signers[:7]), ACCEPT), rounds))
        if any(response.get("verdict") != HOLD for response in pool.map(lambda c: mesh.verify_certificate(3, c), second)):
            raise RuntimeError("setup: expected holds at node-3")
        restarted_nodes = [] if CONTROL == "2" else [2]
        mesh.stop_nodes(restarted_nodes, signal.SIGTERM)
        mesh.isolate_nodes([])
        mesh.start_nodes(restarted_nodes)
        if CONTROL != "1":
            list(pool.map(read_marks, rounds))
        require_condition(lambda: all(mesh.get_status(node).get("ready") for node in NODES), "ready nodes")
        time.sleep(8)  # anti-entropy and the disputes
        listed = [r for r in rounds if len(read_marks(r)) > 1]
        print(name, "rounds with two listed digests:", listed)
        if listed and not wait_until(lambda: len(read_marks(listed[0])) == 1, 20):
            return f"a digest that only two owners endorsed gets {describe_response(mesh.require_verdict(0, second[listed[0] - 1], REFUSE))}"


run_scenario(run_test)
