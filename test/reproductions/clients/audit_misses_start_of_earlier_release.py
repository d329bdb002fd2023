#!/usr/bin/env python3
# All machines are imaged before the upgrade from a884166. After the upgrade, a gateway gets an acceptance and re-checks an older one.
# The machines return to their images, run a884166 twice, and are upgraded again.
# Expected (docs/rollbacks.md, Go clients): the gateway accepts no second digest. CONTROL=1 starts the images with this release at once.
import harness
from clients.client_support import Gateway
from open.scenario_support import *


def run_test(work_directory):
    current_binary = harness.QCMESH
    harness.QCMESH = earlier_binary = build_release(work_directory, "a884166")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line("eur", 1, signers)]
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")

    def require_acceptance(round_number):
        certificate = sign_certificate("eur", 1, round_number, "first", signers[:7])
        require_condition(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, f"round {round_number}")

    require_acceptance(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "image")
    harness.QCMESH = current_binary
    mesh.start_until_ready(NODES)
    require_acceptance(2)
    require_acceptance(1)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    roll_back_machines(mesh, NODES, "image")
    harness.QCMESH = current_binary if IS_CONTROL else earlier_binary
    # After one start, the random half of each incarnation decides the result.
    for _ in range(int(os.environ.get("START_COUNT", 2))):
        mesh.start_until_ready(NODES)
        if os.environ.get("CALL_EARLIER_RELEASE"):
            print("from a884166:", describe_response(gateway.verify_certificate(sign_certificate("eur", 1, 3, "first", signers[:7]))))
        mesh.stop_nodes(NODES, signal.SIGTERM)
    harness.QCMESH = current_binary
    mesh.start_until_ready(NODES)
    time.sleep(2)
    responses = [gateway.verify_certificate(sign_second_digest(signers, 2)) for _ in range(3)]
    print(describe_response(responses[-1]))
    if any(response.get("verdict") == ACCEPT for response in responses):
        return "one gateway accepted two digests for round 2, and raised no alarm"


run_scenario(run_test)
