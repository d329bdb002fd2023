#!/usr/bin/env python3
# The anchors return to a point before a restore by a884166, which was followed by one restart. Every data/ is intact, and this release starts.
# Expected (DUR-08): a node whose anchor is behind starts. CONTROL=1 omits the restart. RELEASE=d04990d restores twice with that release instead.
import harness
from open.scenario_support import *

RELEASE = os.environ.get("RELEASE", "a884166")


def run_test(work_directory):
    current_binary = harness.QCMESH
    harness.QCMESH = build_release(work_directory, RELEASE)
    mesh = Mesh(f"{work_directory}/mesh")

    def restore_group():
        mesh.restore_snapshot(NODES, "backup")
        mesh.start_nodes(NODES)
        time.sleep(2)
        mesh.run_command("restore", "--all", *["--yes"] * (RELEASE != "a884166"))
        require_condition(lambda: mesh.wait_until_ready(NODES), "the restore")
        time.sleep(1)
        mesh.stop_nodes(NODES)

    def restart_group():
        mesh.start_until_ready(NODES)
        time.sleep(1)
        mesh.stop_nodes(NODES)

    restart_group()
    mesh.create_snapshot(NODES, "backup")
    restart_group()
    save_machines(mesh, NODES, "image")
    restore_group()
    if not IS_CONTROL:
        (restart_group if RELEASE == "a884166" else restore_group)()
    mesh.create_snapshot(NODES, "intact")
    roll_back_machines(mesh, NODES, "image")
    mesh.restore_snapshot(NODES, "intact")
    harness.QCMESH = current_binary
    mesh.start_nodes(NODES)
    if not mesh.wait_until_ready(NODES, 10):
        return f"with intact disks and old anchors, node-0 waits for {mesh.get_status(0).get('waitingFor')}"


run_scenario(run_test)
