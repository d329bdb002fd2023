#!/usr/bin/env python3
# A backup is booted once in isolation. The real registry log does not change afterwards, so the rehearsal's log extends it. One real node then starts from that data/.
# MODE=restore (default) rehearses `restore --all`, and MODE=register registers an epoch with test keys. With WARM=1 the other nodes keep running.
# Expected: the real mesh adopts nothing of the rehearsal. CONTROL=1 registers a real epoch after the backup, so that the logs fork.
from open.scenario_support import *

MODE, NODE_COUNT, NODE = os.environ.get("MODE", "restore"), int(os.environ.get("NODE_COUNT", 5)), int(os.environ.get("NODE", 4))


def run_test(work_directory):
    mesh, signers, test_signers, nodes = Mesh(f"{work_directory}/mesh", NODE_COUNT), create_signers("eur"), create_signers("test"), range(NODE_COUNT)

    def register_epoch(epoch, members):
        lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in members] + [build_epoch_line("eur", epoch, members)]
        mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))
        wait_for_registry(mesh, nodes)

    mesh.start_until_ready(nodes)
    register_epoch(1, signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    shutil.copytree(real_directory, backup_directory)
    mesh.directory = backup_directory  # The real nodes are stopped, so the copy is isolated from them.
    mesh.start_with_resume(nodes)
    if MODE == "restore":
        mesh.run_command("restore", "--all")
    else:
        register_epoch(2, test_signers)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.directory = real_directory
    for _ in range(3):  # The real group starts more often than the backup did.
        mesh.stop_nodes(nodes, signal.SIGTERM)
        mesh.start_until_ready(nodes)
    if IS_CONTROL:
        register_epoch(3, signers)
    accept_first_digest(mesh, signers)
    stopped_nodes = [NODE] if os.environ.get("WARM") else nodes
    mesh.stop_nodes(stopped_nodes, signal.SIGTERM)
    mesh.replace_data(NODE, f"{backup_directory}/nodes/node-{NODE}/data")
    mesh.start_nodes(stopped_nodes)
    time.sleep(5)
    print("log sizes:", [mesh.get_status(node).get("checkpoint", {}).get("size") for node in nodes], "ready:", [int(bool(mesh.get_status(node).get("ready"))) for node in nodes])
    mesh.stop_nodes([NODE])
    mesh.replace_data(NODE, None)
    mesh.start_nodes([NODE])
    if (response := mesh.decide_certificate(0, sign_certificate("eur", 1, 2, "next", signers[:7]), 15)).get("verdict") != ACCEPT:
        return f"a new certificate gets {describe_response(response)}; node-0 waits for: {mesh.get_status(0).get('waitingFor')}"
    if mesh.decide_certificate(0, sign_certificate("eur", 2, 1, "test", test_signers), 2).get("verdict") == ACCEPT:
        return "the real mesh accepts a certificate of the rehearsal's test keys"


run_scenario(run_test)
