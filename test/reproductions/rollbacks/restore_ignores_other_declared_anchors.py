#!/usr/bin/env python3
"""`restore` finds the proofs in moved anchors, or stops, also if the emptied anchor directory no longer exists.
The declared anchors move to another volume, and three signers are then quarantined. The machines return to images from before the move,
and the old volume is gone. The copies of config.json beside admin/ name the new directory, where all six nodes have the proofs.
CONTROL=1 keeps the old volume.
"""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.realpath(__file__)))
from rollback_finds_support import *


def run_restore(work_directory):
    (mesh, signers), nodes = create_mesh(work_directory, is_declared=True), list_owners(0)

    def set_anchor_directory(mesh_directory, node, name):
        edit_config(f"{mesh_directory}/nodes/node-{node}/config.json", lambda config: config.update(anchorDirectory=f"{work_directory}/{name}"))

    for node in nodes:
        set_anchor_directory(mesh.directory, node, "old-anchors")
    shutil.copytree(f"{mesh.directory}/nodes", f"{work_directory}/operator/nodes")
    start_with_committee(mesh, nodes, signers)
    save_stopped_machines(mesh, nodes, "image")
    for node in nodes:
        mesh.stop_nodes([node], signal.SIGTERM)
        for directory in (mesh.directory, f"{work_directory}/operator"):
            set_anchor_directory(directory, node, "new-anchors")
        mesh.start_until_ready([node])
    if not IS_CONTROL:
        shutil.rmtree(f"{work_directory}/old-anchors")
    quarantine_signers(mesh, signers)
    restart_from_machines(mesh, nodes, "image")
    require_hold(mesh, nodes)
    print(f"files with proofs in the new anchors: {len(glob.glob(f'{work_directory}/new-anchors/*/received-updates/*.proofs'))}")

    shutil.move(f"{mesh.directory}/admin", f"{work_directory}/operator/admin")
    mesh.directory = f"{work_directory}/operator"
    result = mesh.run_command("restore", "--all", "--yes", "--json", must_succeed=False)
    print(result.stderr.strip())
    if result.returncode != 0:
        return None  # The restore has sealed nothing.
    mesh.register_committee("eur", epoch := int(json.loads(result.stdout)["unusedEpoch"]), signers)
    response = mesh.decide_certificate(0, sign_certificate("eur", epoch, 1, "next", signers[:7]), 15)
    if response.get("verdict") == ACCEPT:
        return f"expected a refusal of a certificate that needs three quarantined signers, got {describe_response(response)}"


run_scenario(run_restore)
