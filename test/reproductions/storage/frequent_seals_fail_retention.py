#!/usr/bin/env python3
"""Finished rounds of one committee are sealed continuously while retention runs.
Expected: the superseded epochs of the other committees are pruned. CONTROL=1 omits the seals."""
import itertools, threading
from harness import *

NODES, NAMES = range(5), ["chf", "eur", "usd"]


def run_retention(directory):
    mesh = Mesh(f"{directory}/mesh")
    mesh.start_until_ready(NODES)
    signers = {name: create_signers(name) for name in NAMES}
    for name, epoch in itertools.product(NAMES, (1, 2)):
        mesh.register_committee(name, epoch, signers[name])
    rounds, is_done = itertools.count(1), threading.Event()

    def seal_rounds():
        while not is_done.is_set():
            line = {"seal": {"committee": "eur", "epoch": 2, "throughRound": next(rounds)}}
            mesh.run_command("registry", "apply", "--yes", "-", input_text=json.dumps(line))

    threads = [] if os.environ.get("CONTROL") else [threading.Thread(target=seal_rounds) for _ in range(6)]
    for thread in threads:
        thread.start()
    result = mesh.run_command("registry", "prune", "--older-than", "0", "--yes", must_succeed=False)
    is_done.set()
    for thread in threads:
        thread.join()
    print(f"prune: status {result.returncode}: {result.stderr.strip()}")
    remaining = json.loads(mesh.run_command("registry", "prune", "--older-than", "0", "--dry-run", "--json").stdout)["epochs"]
    names = sorted({epoch["committee"] for epoch in remaining or []} - {"eur"})
    return bool(names) and f"seals in eur kept the superseded epochs of {names}"


run_scenario(run_retention)
