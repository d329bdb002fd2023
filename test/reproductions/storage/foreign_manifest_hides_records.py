#!/usr/bin/env python3
# One after another, three nodes start on a data/ with only the MANIFEST of another mesh that pruned an epoch, as `rm data/*.*` leaves it.
# Expected: the start fails, or the nodes refill and the group refuses a second digest. CONTROL=1 removes that MANIFEST too.
import os, shutil, signal, time
from harness import *

NODES = range(5)


def run_test(work_directory):
    earlier = Mesh(f"{work_directory}/earlier", base_port=BASE_PORT + 20)
    earlier.start_until_ready(NODES)
    earlier.register_committee("test", 1, create_signers("test"))
    earlier.apply_registry([{"seal": {"committee": "test", "epoch": 1}}, {"prune": {"committee": "test", "epoch": 1}}])
    time.sleep(2)
    earlier.stop_nodes(NODES, signal.SIGTERM)

    mesh = Mesh(f"{work_directory}/mesh")
    mesh.start_until_ready(NODES)
    signers = create_signers("eur")
    mesh.register_committee("eur", 1, signers)
    for node in range(3):
        mesh.stop_nodes([node], signal.SIGTERM)
        mesh.replace_data(node, None)
        os.mkdir(mesh.get_data_directory(node))
        if os.environ.get("CONTROL") != "1":
            shutil.copy(f"{earlier.get_data_directory(node)}/MANIFEST", mesh.get_data_directory(node))
        mesh.start_nodes([node])
        if not wait_until(lambda: mesh.get_exit_statuses() or mesh.get_status(node).get("ready"), 20):
            raise RuntimeError(f"node-{node} has neither exited nor become ready")
        if mesh.get_exit_statuses():
            return None
    time.sleep(2)
    mesh.stop_nodes([3, 4], signal.SIGTERM)
    verdicts = [mesh.decide_certificate(0, sign_certificate("eur", 1, 1, f"release {index}", signers[:7])).get("verdict") for index in range(3)]
    print(verdicts)
    if verdicts.count(ACCEPT) > 1:
        return f"the nodes adopted another mesh's MANIFEST, and accepted {verdicts.count(ACCEPT)} digests for one key"


run_scenario(run_test)
