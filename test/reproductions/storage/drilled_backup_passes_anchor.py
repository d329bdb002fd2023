#!/usr/bin/env python3
"""A copy of a backup is used for a restore drill: it is booted once, rolled back, restored, and given epoch 2. The real mesh goes on
to epoch 2 and accepts a release. Every data/ is then replaced with the drill's; the real anchors stay.
Expected (DUR-06, P1): the group holds. CONTROL=1 omits the rollback in the drill, so its restore starts from intact disks."""
from storage.anchor_support import *


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory)
    real_directory, drill_directory = mesh.directory, f"{work_directory}/drill"
    mesh.stop_nodes(NODES, signal.SIGTERM)
    shutil.copytree(real_directory, drill_directory)
    mesh.directory = drill_directory  # The real nodes are stopped, so the copy is isolated from them.
    mesh.create_snapshot(NODES, "backup")
    for _ in range(int(os.environ.get("BOOT_COUNT", 2))):
        mesh.start_with_resume(NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    if not IS_CONTROL:
        mesh.restore_snapshot(NODES, "backup")
    mesh.start_nodes(NODES)
    require_condition(lambda: (mesh.wait_until_ready if IS_CONTROL else mesh.wait_until_held)(NODES), "the drill's nodes")
    mesh.run_command("restore", "--all", "--yes")
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    mesh.stop_nodes(NODES, signal.SIGTERM)

    mesh.directory = real_directory
    mesh.start_until_ready(NODES)
    mesh.apply_registry([build_epoch_line("eur", 2, signers)])
    accept_first_digest(mesh, signers, epoch=2)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "latest")
    for node in NODES:
        mesh.replace_data(node, f"{drill_directory}/nodes/node-{node}/data")
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers, epoch=2) or check_return_of_latest_data(mesh, signers, "latest", 2)


run_with_both_anchor_settings(run_test)
