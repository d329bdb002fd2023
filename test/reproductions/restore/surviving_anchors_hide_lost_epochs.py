#!/usr/bin/env python3
# The machines and admin/ return from a backup older than epoch 2. Declared anchors, on a volume outside the snapshots, survive that.
# Expected: epoch 2 is not registered again without --assume-unused-epochs.
# VARIANT=restart: only data/ is rolled back, received-updates/ is lost, and the nodes start twice before the restore.
# VARIANT=empty: the machines return from their images, and their data/ volumes are empty.
from storage.anchor_support import *

IS_RESTART = os.environ.get("VARIANT") == "restart"


def start_until_answering(mesh):
    mesh.start_nodes(range(5))
    if not wait_until(lambda: all("bootId" in mesh.get_status(node) for node in range(5)), 30):
        raise RuntimeError("setup: the nodes do not answer")
    time.sleep(2)


def check_epoch_reuse(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(range(5), signal.SIGTERM)
    shutil.copytree(mesh.directory, f"{work_directory}/backup")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 2, signers)
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "A", signers[:7]), ACCEPT)
    mesh.stop_nodes(range(5))
    for name in ["admin"] + ([f"nodes/node-{node}/data" for node in range(5)] if IS_RESTART else ["nodes"]):
        shutil.rmtree(f"{mesh.directory}/{name}")
        shutil.copytree(f"{work_directory}/backup/{name}", f"{mesh.directory}/{name}")
    if os.environ.get("VARIANT") == "empty":
        for node in range(5):
            mesh.replace_data(node, None)
    if IS_RESTART:
        for node in range(5):
            shutil.rmtree(f"{mesh.get_anchor_directory(node)}/received-updates")
        start_until_answering(mesh)
        mesh.stop_nodes(range(5), signal.SIGTERM)
    start_until_answering(mesh)
    if not os.environ.get("VARIANT"):
        wait_after_rollback(mesh, range(5))
    print("mayLackEpochs:", json.loads(run_restore_with_confirmation(mesh, "--all", "--json").stdout).get("mayLackEpochs"))
    line = {"committee": {"name": "eur", "epoch": 2, "threshold": 7, "members": [signer.id for signer in signers]}}
    result = mesh.run_command("registry", "apply", "-", input_text=json.dumps(line), must_succeed=False)
    print("registration of epoch 2, without --yes: exit status", result.returncode)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "B", signers[4:]), 3)
    print("second digest:", describe_response(response))
    return "two digests were accepted for one key" if response.get("verdict") == ACCEPT else None


run_rollback_variants(check_epoch_reuse)
