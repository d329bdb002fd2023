#!/usr/bin/env python3
# The anchors return to a point before a restore by a884166, which was followed by one restart. Every data/ is intact, and this release starts.
# Expected: those anchors cannot show that the disks are current, so the group holds and names `restore`, after which it decides.
import harness
from open.scenario_support import *


def run_test(work_directory):
    harness.QCMESH = build_release(work_directory, "a884166")
    mesh = Mesh(f"{work_directory}/mesh")

    def restore_group():
        mesh.restore_snapshot(NODES, "backup")
        mesh.start_nodes(NODES)
        time.sleep(2)
        mesh.run_command("restore", "--all")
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
    restart_group()
    mesh.create_snapshot(NODES, "intact")
    roll_back_machines(mesh, NODES, "image")
    mesh.restore_snapshot(NODES, "intact")
    install_current_release(mesh, NODES)
    mesh.start_nodes(NODES)
    require_hold(mesh, NODES)
    signers = create_signers("eur")
    accept_first_digest(mesh, signers, epoch=restore_mesh(mesh, signers))


run_scenario(run_test)
