#!/usr/bin/env python3
# First certificates arrive for keys of compacted epochs, the keys change their group, and conflicting certificates arrive.
# Expected (docs/api.md, Limits): each conflict becomes evidence. MODE selects the trigger, and CONTROL=1 omits it:
#   retire:  `topology drain` and `topology retire` run back to back (control: 10 s between them).
#   restart: a group is added, and its nodes are then restarted one at a time (control: no restart).
#   chain:   add, add, drain, retire, with 5 s between them, and two nodes of each group down for some steps.
from open.scenario_support import *
from concurrent.futures import ThreadPoolExecutor
MODE, FILLER_COUNT = os.environ.get("MODE", "retire"), int(os.environ.get("FILLER_COUNT", 4000))


def print_usage(mesh, label):
    def get_counters():
        running = [p.pid for p in mesh.processes.values() if p.poll() is None]
        return (int([line for line in open("/proc/net/dev") if "lo:" in line][0].split()[1]),
                sum(sum(map(int, open(f"/proc/{pid}/stat").read().split()[13:15])) for pid in running),
                max(int(open(f"/proc/{pid}/statm").read().split()[1]) // 256 for pid in running))
    before = get_counters(); time.sleep(2); after = get_counters()
    print(f"{label}: {(after[0] - before[0]) // 2000} kB/s, {(after[1] - before[1]) / 200} cores, largest RSS {after[2]} MiB")


def run_test(work_directory):
    node_count = 10 if MODE == "retire" else 5
    mesh = Mesh(f"{work_directory}/mesh", node_count)
    mesh.start_until_ready(range(node_count))
    committees = {f"committee-{index}": create_signers(f"committee-{index}") for index in range(25)}
    mesh.apply_registry([line for name, signers in committees.items() for line in
                         [{"lineage": {"id": s.id, "publicKey": s.public_key}} for s in signers] + [build_epoch_line(name, 1, signers)]])
    mesh.apply_registry([{kind: {"committee": name, "epoch": 1, "throughRound": 2**64 - 1}} for name in committees for kind in ("seal", "prune")])
    mesh.apply_registry([build_epoch_line(name, 2, signers) for name, signers in committees.items()] if MODE != "retire" else [{"lineage": {"id": "unused"}}])
    wait_for_registry(mesh, range(node_count))
    filler_name, filler_signers = committees.popitem()
    start = time.monotonic()

    def submit_filler(index):  # The rate stays below the 200 a second that an owner saves.
        time.sleep(max(0, start + index / (300 if MODE == "retire" else 170) - time.monotonic()))
        mesh.require_verdict(index % node_count, sign_certificate(filler_name, 1, index + 1, "filler", filler_signers[:7]), REFUSE)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(submit_filler, range(FILLER_COUNT)))
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "first", signers[:7]), REFUSE)
    print_usage(mesh, "before")

    def add_group(first):
        mesh.run_command("topology", "add", "--nodes", 5)
        mesh.start_nodes(range(first, first + 5))
        mesh.run_command("topology", "activate")
        mesh.load_endpoints()

    if MODE == "retire":
        start = time.monotonic()
        mesh.run_command("topology", "drain", 1, "--yes")
        print("drained", time.monotonic() - start)
        time.sleep(10 if IS_CONTROL else 0)
        mesh.run_command("topology", "retire", 1)
        print("retired", time.monotonic() - start)
    elif MODE == "restart":
        add_group(5)
        time.sleep(8)
        for node in [] if IS_CONTROL else range(5, 10):
            mesh.stop_nodes([node], signal.SIGTERM)
            mesh.start_until_ready([node])
    else:
        mesh.stop_nodes([3, 4]); add_group(5); print_usage(mesh, "add"); print_usage(mesh, "add")
        mesh.start_until_ready([3, 4]); mesh.stop_nodes([5, 6]); add_group(10); print_usage(mesh, "add 2"); print_usage(mesh, "add 2")
        mesh.start_until_ready([5, 6]); mesh.stop_nodes([10, 11, 12]); mesh.run_command("topology", "drain", 1, "--yes", must_succeed=False)
        for _ in range(3): print_usage(mesh, "drain, receiver down")
        mesh.start_until_ready([10, 11, 12]); mesh.run_command("topology", "drain", 0, "--yes")
        for _ in range(3): print_usage(mesh, "drain 0")
    for _ in range(2):
        print_usage(mesh, "after")
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "second", signers[4:]), REFUSE)
    wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3 * len(committees), 10)
    evidence = json.dumps(mesh.call_method(0, "ListEvidence", {}))
    print("stored evidence", mesh.get_status(0).get("storedEvidenceCount"))
    if missing := [name for name, signers in committees.items() if signers[5].public_key not in evidence]:
        mesh.apply_registry([build_epoch_line(missing[0], 3, committees[missing[0]])])
        verdict = mesh.decide_certificate(0, sign_certificate(missing[0], 3, 1, "next", committees[missing[0]][:7])).get("verdict")
        return f"{len(missing)} of {len(committees)} conflicts left no evidence, and their signers' next release gets {verdict}"


run_scenario(run_test)
