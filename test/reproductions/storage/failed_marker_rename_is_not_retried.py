#!/usr/bin/env python3
# The anchors' directory is read-only during one acceptance, and then writable again. The idle nodes stop cleanly 3 s later. The anchors are lost but their markers
# stay, and data/ returns to a backup. Expected (architecture.md: no write is acknowledged before the marker covers it): no second digest. CONTROL=1 leaves the directory writable.
from open.scenario_support import *


def run_test(work_directory):
    os.mkdir(anchor_directory := f"{work_directory}/anchors")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    anchor_paths = [f"{anchor_directory}/node-{node}.bin" for node in NODES]
    for node in NODES:
        edit_config(f"{mesh.directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorPath=anchor_paths[node]))
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    time.sleep(2)
    mesh.create_snapshot(NODES, "backup")
    try:
        if not IS_CONTROL:  # The open anchors stay writable.
            subprocess.run(["mount", "--bind", "-o", "ro", anchor_directory, anchor_directory], check=True)
        accept_first_digest(mesh, signers)
        time.sleep(2)
    finally:
        subprocess.run(["umount", "--lazy", anchor_directory], capture_output=True)
    time.sleep(3)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.restore_snapshot(NODES, "backup")
    for path in anchor_paths:
        os.remove(path)
    mesh.start_nodes(NODES)
    return check_second_digest(mesh, signers)


run_scenario(run_test)
