#!/usr/bin/env python3
# data/ is on its own volume. The root volumes are imaged under a884166, the group restarts once, is upgraded, and accepts a release. The root volumes then return
# to their images, with every data/ intact. Expected: a declared journal survives, so `resume` suffices. An undeclared one is lost, so the group needs a restore.
# CONTROL=1 omits the restart before the upgrade.
import harness
from storage.anchor_support import *


def run_test(work_directory):
    harness.QCMESH = build_release(work_directory, "a884166")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "image")
    if not IS_CONTROL:
        mesh.start_until_ready(NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    install_current_release(mesh, NODES)
    mesh.start_with_resume(NODES)
    mesh.register_committee("eur", 1, signers)
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "intact")
    roll_back_machines(mesh, NODES, "image")
    mesh.restore_snapshot(NODES, "intact")
    if mesh.is_declared:
        mesh.start_with_resume(NODES)
        return check_refusal(mesh, signers)
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers) or check_restore(mesh, signers)


run_with_both_anchor_settings(run_test)
