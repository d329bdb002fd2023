#!/usr/bin/env python3
"""SIGINT during the wait of `topology retire` can count as the end of the wait. The admin directory then has the retirement, the
rerun does not wait, and conflicts with the retired group's statements leave no evidence. CONTROL=1 sends SIGKILL instead."""
from open.scenario_support import *
MAX_ATTEMPT_COUNT = 40


def scenario(work_directory):
    mesh, nodes, receivers = Mesh(f"{work_directory}/mesh", 15), range(15), range(5, 10)
    mesh.start_until_ready(nodes)
    committees = {f"committee-{index}": create_signers(f"committee-{index}") for index in range(36)}
    mesh.apply_registry([line for name, signers in committees.items() for line in
                         [{"lineage": {"id": s.id, "publicKey": s.public_key}} for s in signers] + [build_epoch_line(name, 1, signers)]])
    mesh.apply_registry([{kind: {"committee": name, "epoch": 1}} for name in committees for kind in ("seal", "prune")])
    wait_for_registry(mesh, nodes)
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "first", signers[:7]), REFUSE)
    time.sleep(2)
    mesh.stop_nodes(receivers, signal.SIGTERM)
    mesh.run_command("topology", "drain", 2)

    def read_address_book():
        with open(f"{mesh.directory}/admin/address-book.bin", "rb") as file:
            return file.read()

    address_book = read_address_book()
    for attempt in range(1, MAX_ATTEMPT_COUNT + 1):  # The signal must arrive during a poll, and not between two polls.
        process = subprocess.Popen([QCMESH, "topology", "retire", "2", "--directory", mesh.directory], stderr=subprocess.PIPE, text=True)
        time.sleep(random.uniform(0.8, 1))
        if process.poll() is not None:
            raise RuntimeError(f"setup: the command did not wait: {process.stderr.read()}")
        if os.environ.get("LATENCY", "1") == "1":  # The retiring nodes answer 0.2 s late, as at a distant site.
            for node in range(10, 15):
                mesh.processes[node].send_signal(signal.SIGSTOP)
            time.sleep(0.15)
        process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGINT)
        time.sleep(0.05)
        for node in range(10, 15):
            mesh.processes[node].send_signal(signal.SIGCONT)
        print(f"attempt {attempt}: {process.communicate()[1].strip()}")
        if read_address_book() != address_book or IS_CONTROL and attempt == 3:
            break
    rerun = mesh.run_command("topology", "retire", 2, "--timeout", "4s", must_succeed=False)
    print(f"rerun while group 1 is down: exit status {rerun.returncode}: {rerun.stderr.splitlines()[-1]}")
    mesh.start_until_ready(receivers)
    mesh.run_command("topology", "retire", 2)
    for name, signers in committees.items():
        mesh.require_verdict(0, sign_certificate(name, 1, 1, "second", signers[4:]), REFUSE)
    wait_until(lambda: int(mesh.get_status(0).get("storedEvidenceCount", 0)) == 3 * len(committees), 10)
    evidence = json.dumps(mesh.call_method(0, "ListEvidence", {}))
    if missing := [name for name, signers in committees.items() if signers[5].public_key not in evidence]:
        mesh.apply_registry([build_epoch_line(missing[0], 2, committees[missing[0]])])
        verdict = mesh.decide_certificate(0, sign_certificate(missing[0], 2, 1, "next", committees[missing[0]][:7])).get("verdict")
        return f"{len(missing)} of {len(committees)} conflicts left no evidence, and their signers' next release gets {verdict}"


run_scenario(scenario)
