#!/usr/bin/env python3
# Nodes keep their anchors on a volume outside the snapshots (anchorPath). The machines and admin/ return from a backup older than epoch 2.
# Expected: restore reports mayLackEpochs, and epoch 2 is not registered again without --yes. CONTROL=1 sets no anchorPath.
# VARIANT=restart sets none either: data/ is rolled back, received-updates/ is lost, and the nodes start twice before the restore.
# VARIANT=empty sets none either: the machines return from their images, and their data/ volumes are empty.
from harness import *

IS_CONTROL, IS_RESTART = os.environ.get("CONTROL") == "1", os.environ.get("VARIANT") == "restart"


def start_until_answering(mesh):
    mesh.start_nodes(range(5))
    if not wait_until(lambda: all("bootId" in mesh.get_status(node) for node in range(5)), 30):
        raise RuntimeError("setup: the nodes do not answer")
    time.sleep(2)


def check_epoch_reuse(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    os.mkdir(f"{work_directory}/anchors")
    for node in [] if IS_CONTROL or os.environ.get("VARIANT") else range(5):
        path = f"{mesh.directory}/nodes/node-{node}/config.json"
        with open(path) as file:
            config = json.load(file)
        with open(path, "w") as file:
            json.dump(config | {"anchorPath": f"{work_directory}/anchors/node-{node}.bin"}, file)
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
    if os.environ.get("VARIANT") == "empty" and not IS_CONTROL:
        for node in range(5):
            mesh.replace_data(node, None)
    if IS_RESTART:
        for node in range(5):
            shutil.rmtree(f"{mesh.directory}/nodes/node-{node}/received-updates")
        if not IS_CONTROL:
            start_until_answering(mesh)
            mesh.stop_nodes(range(5), signal.SIGTERM)
    start_until_answering(mesh)
    print("mayLackEpochs:", json.loads(mesh.run_command("restore", "--all", "--json").stdout).get("mayLackEpochs"))
    line = {"committee": {"name": "eur", "epoch": 2, "threshold": 7, "members": [signer.id for signer in signers]}}
    result = mesh.run_command("registry", "apply", "-", input_text=json.dumps(line), must_succeed=False)
    print("registration of epoch 2, without --yes: exit status", result.returncode)
    response = mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "B", signers[4:]), 3)
    print("second digest:", describe_response(response))
    return "two digests were accepted for one key" if response.get("verdict") == ACCEPT else None


run_scenario(check_epoch_reuse)
