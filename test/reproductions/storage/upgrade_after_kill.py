#!/usr/bin/env python3
# The earlier release is killed at a random moment of its start, and this release starts next. No power is lost.
# Expected (DUR-02): no intact disk is known stale, so `resume` suffices. CONTROL=1 kills it only once it is ready.
import harness
from open.scenario_support import *

RELEASE = os.environ.get("RELEASE", "a884166")


def run_test(work_directory):
    current_binary = harness.QCMESH
    harness.QCMESH = earlier_binary = build_release(work_directory, RELEASE)
    mesh, stale_counts = Mesh(f"{work_directory}/mesh"), []
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "image")
    read_log = lambda node: open(f"{mesh.directory}/node-{node}.log").read()
    deadline = time.monotonic() + float(os.environ.get("DURATION_SECONDS", 90))
    while time.monotonic() < deadline:
        roll_back_machines(mesh, NODES, "image")
        for node in NODES:
            os.remove(f"{mesh.directory}/node-{node}.log")
        harness.QCMESH = earlier_binary
        mesh.start_nodes(NODES)
        while sum("recovered" in read_log(node) for node in NODES) < random.randint(1, 5) and time.monotonic() < deadline + 20:
            time.sleep(0.0005)
        if IS_CONTROL:
            mesh.wait_until_ready(NODES)
            time.sleep(0.5)
        mesh.stop_nodes(NODES, signal.SIGTERM if os.environ.get("STOP") == "term" else signal.SIGKILL)
        harness.QCMESH = current_binary
        mesh.start_nodes(NODES)
        if not mesh.wait_until_held(NODES):
            raise RuntimeError(f"the upgraded nodes ask for no statement: {mesh.describe_nodes(NODES)}")
        if (result := mesh.resume_groups(must_succeed=False)).returncode:
            return f"`resume` fails on intact disks: {result.stderr.strip()}"
        require_condition(lambda: mesh.wait_until_ready(NODES), "the upgrade")
        stale_counts.append(sum("disk is stale" in read_log(node) for node in NODES))
        mesh.stop_nodes(NODES)
    print("stale disks per trial:", "".join(map(str, stale_counts)))
    if max(stale_counts) > 0:
        return f"intact disks were known stale in {sum(count > 0 for count in stale_counts)} of {len(stale_counts)} upgrades, and a majority in {sum(count > 2 for count in stale_counts)}"


run_scenario(run_test)
