#!/usr/bin/env python3
# All machines are imaged before the upgrade from a884166. After the upgrade, a gateway gets an acceptance and re-checks an older one.
# The machines return to their images, run a884166 twice, and are upgraded again.
# Expected: the mesh holds, and the gateway accepts no second digest, also after `restore --all`.
import harness
from clients.gateway_rollback_support import *


def run_test(work_directory):
    harness.QCMESH = earlier_binary = build_release(work_directory, "a884166")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")
    mesh.start_until_ready(NODES)
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line("eur", 1, signers)]
    mesh.run_command("registry", "apply", "-", input_text="\n".join(map(json.dumps, lines)))
    accept_first_digest(mesh, signers)
    mesh.stop_nodes(NODES, signal.SIGTERM)
    save_machines(mesh, NODES, "image")
    install_current_release(mesh, NODES)
    mesh.start_with_resume(NODES)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    for round_number in (2, 1):
        require_acceptance(gateway, sign_certificate("eur", 1, round_number, "first", signers[:7]))

    mesh.stop_nodes(NODES, signal.SIGTERM)
    roll_back_machines(mesh, NODES, "image")
    harness.QCMESH = earlier_binary
    for _ in range(2):
        mesh.start_until_ready(NODES)
        mesh.stop_nodes(NODES, signal.SIGTERM)
    install_current_release(mesh, NODES)
    mesh.start_nodes(NODES)
    certificates = [sign_second_digest(signers, 2)]
    require_hold(mesh, NODES)
    if mesh.is_declared and any(mesh.get_status(node).get("needsResume") for node in NODES):
        return "a node offers `resume`, although its declared journal has commits that its disk lacks"
    return check_gateway_hold(mesh, NODES, gateway, certificates) or check_gateway_restore(mesh, gateway, certificates, signers)


run_with_both_anchor_settings(run_test)
