#!/usr/bin/env python3
# A backup is test-booted in isolation, the real mesh accepts a release, and every data/ is then replaced with that backup's. The anchors stay.
# MODE=restored (default): the test boot rehearses `restore --all` and registers the next epoch. MODE=nine: a live snapshot is booted nine times.
# MODE=released: the backup was made and booted twice by RELEASED_QCMESH, before the upgrade.
# Expected: the anchors reveal the rollback. CONTROL=1 boots the backup twice with the current release, without a restore.
import harness
from storage.anchor_support import *

MODE = os.environ.get("MODE", "restored")


def run_test(work_directory):
    if MODE == "released":
        harness.QCMESH = os.environ["RELEASED_QCMESH"]
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line("eur", 1, signers)]
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))
    wait_for_registry(mesh, NODES)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    if MODE == "nine":
        time.sleep(1)
        for process in mesh.processes.values():
            process.send_signal(signal.SIGSTOP)
        time.sleep(0.05)
        shutil.copytree(real_directory, backup_directory)
        for process in mesh.processes.values():
            process.send_signal(signal.SIGCONT)
        accept_first_digest(mesh, signers)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    else:
        mesh.stop_nodes(NODES, signal.SIGTERM)
        shutil.copytree(real_directory, backup_directory)
    mesh.directory = backup_directory  # The real nodes are stopped, so the copy is isolated from them.
    if IS_CONTROL:
        harness.QCMESH = QCMESH
    epoch = 2 if MODE == "restored" else 1
    for _ in range(2 if IS_CONTROL else {"restored": 1, "nine": 9, "released": 2}[MODE]):
        mesh.start_with_resume(NODES)
        if MODE == "restored":
            if not IS_CONTROL:
                mesh.run_command("restore", "--all", "--yes")
            mesh.apply_registry([build_epoch_line("eur", epoch, signers)])
            wait_for_registry(mesh, NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.directory, harness.QCMESH = real_directory, QCMESH
    if MODE != "nine":
        (mesh.start_with_resume if MODE == "released" else mesh.start_until_ready)(NODES)
        if MODE == "restored":
            mesh.apply_registry([build_epoch_line("eur", epoch, signers)])
        accept_first_digest(mesh, signers, epoch=epoch)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    mesh.create_snapshot(NODES, "latest")
    for node in NODES:
        mesh.replace_data(node, f"{backup_directory}/nodes/node-{node}/data")
    mesh.start_nodes(NODES)
    return check_hold(mesh, signers, epoch=epoch) or check_return_of_latest_data(mesh, signers, "latest", epoch)


run_with_both_anchor_settings(run_test)
