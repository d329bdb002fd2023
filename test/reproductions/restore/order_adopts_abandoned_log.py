#!/usr/bin/env python3
# A first restore abandons node-4's newer disk. During a second restore, node-4 crashes, and is started on that disk while the command waits for it.
# Expected: node-4 sets its store aside, and the restore or its rerun finishes. CONTROL=1 starts it on the disk that it had at the crash.
import os, sys
sys.path.insert(0, f"{os.environ['HARNESS_DIRECTORY']}/leads")
from rollback_support import *
from evidence.delayed_mesh import DelayedMesh

NODES = range(5)


def roll_back_data(mesh, name):
    mesh.restore_snapshot(NODES, name)
    mesh.start_nodes(NODES)
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in NODES), 30):
        raise RuntimeError("setup: the group does not wait for a restore")


def run_test(work_directory):
    mesh, signers = DelayedMesh(f"{work_directory}/mesh", use_proxy=True), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    time.sleep(0.5)
    mesh.create_snapshot(NODES, "first")
    for epoch in range(2, 8):
        mesh.register_committee("eur", epoch, signers)
    for round_number in range(1, 6):  # Each proof adds two entries, and the restore imports all of them in one.
        mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "a", [signers[round_number]]), REFUSE)
        mesh.require_verdict(0, sign_certificate("eur", 1, round_number, "b", [signers[round_number]]), REFUSE)
    time.sleep(0.5)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot([4], "abandoned")
    roll_back_data(mesh, "first")
    mesh.run_command("restore", "--all")
    time.sleep(0.5)
    mesh.create_snapshot(NODES, "second")
    mesh.register_committee("usd", 1, create_signers("usd"))
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.delay_seconds = 0.12
    roll_back_data(mesh, "second")

    restore = subprocess.Popen([QCMESH, "restore", "--all", "--timeout", "15s", "--directory", mesh.directory],
                               stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if not any(line.startswith("Recovering") for line in restore.stderr) or not wait_until(lambda: mesh.get_status(0).get("restoreId", "0") != "0", 10):
        raise RuntimeError("setup: the restore sent no order")
    mesh.stop_nodes([4])
    if not IS_CONTROL:
        mesh.restore_snapshot([4], "abandoned")
    mesh.start_nodes([4])
    print("restore:", restore.stderr.read().strip()[-300:], "exit status", restore.wait())
    if restore.returncode != 0:
        mesh.stop_nodes(NODES)
        mesh.start_nodes(NODES)
        time.sleep(3)
        rerun = mesh.run_command("restore", "--all", "--timeout", "10s", must_succeed=False)
        print("rerun after a restart of all nodes:", rerun.stderr.strip()[-200:], "exit status", rerun.returncode)
    if not mesh.wait_until_ready(NODES, 5):
        print(mesh.run_command("status", must_succeed=False).stdout)
        return f"nodes {[node for node in NODES if not mesh.get_status(node).get('ready')]} are not ready"


run_scenario(run_test)
