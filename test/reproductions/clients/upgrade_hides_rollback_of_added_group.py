#!/usr/bin/env python3
"""An earlier release (RELEASE, default d04990d) runs `restore --all` and `topology add`. A gateway accepts a key at the added group. All machines
roll back, and start with this release, whose votes name an inherited restore ID. MODE=alarm first lets the gateway detect the rollback.
Expected (docs/rollbacks.md): the gateway holds until a restore. CONTROL=1 omits the earlier restore. MODE=no-upgrade keeps the earlier release."""
import harness
from clients import client_support
from clients.client_support import *

def scenario(work):
    mode, current = os.environ.get("MODE"), QCMESH
    harness.QCMESH = client_support.QCMESH = os.environ.get("RELEASE_BINARY") or build_release(work, os.environ.get("RELEASE", "d04990d"))
    mesh, nodes, signers = Mesh(f"{work}/mesh"), range(10), create_signers("eur")
    mesh.start_until_ready(range(5))
    if not IS_CONTROL:
        mesh.run_command("restore", "--all", *(["--yes"] if "--yes" in mesh.run_command("restore", "--help").stdout else []))
    epoch = time.time_ns() // 1000
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers]
    lines.append({"committee": {"name": "eur", "epoch": epoch, "threshold": 7, "members": [signer.id for signer in signers]}})
    mesh.run_command("registry", "apply", "-", *[flag for flag in ("--yes", "--assume-unused-epochs") if flag in mesh.run_command("registry", "apply", "--help").stdout], input_text="\n".join(map(json.dumps, lines)))
    round_number = mesh.find_round("eur", epoch, 1)
    if os.environ.get("CURRENT_GATEWAY"):
        client_support.QCMESH = current
    gateway = Gateway(f"{mesh.directory}/client", f"{work}/gateway.sock")

    def decide(text):
        for _ in range(20):
            response = gateway.verify_certificate(sign_certificate("eur", epoch, round_number, text, signers[:7]))
            if response.get("verdict") in (ACCEPT, REFUSE) or response.get("reason") == "REASON_ROLLBACK_DETECTED":
                break
            time.sleep(0.3)
        print(text, describe_response(response))
        return response

    def restart_from_images():
        mesh.stop_nodes(nodes)
        shutil.rmtree(f"{mesh.directory}/nodes"); shutil.copytree(f"{work}/images", f"{mesh.directory}/nodes")
        mesh.start_until_ready(nodes)

    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work}/images")
    mesh.start_until_ready(nodes)
    if decide("first").get("verdict") != ACCEPT:
        raise RuntimeError("setup: the first digest was not accepted")
    if mode == "alarm":
        restart_from_images()
        if decide("second").get("reason") != "REASON_ROLLBACK_DETECTED":
            raise RuntimeError("setup: the gateway has no alarm")
        mesh.stop_nodes(nodes, signal.SIGTERM)
        harness.QCMESH = current
        mesh.start_until_ready(nodes)
    else:
        if mode != "no-upgrade":
            harness.QCMESH = current
        restart_from_images()
    if decide("second").get("verdict") == ACCEPT:
        return f"one running gateway accepted two digests for eur/{epoch}/{round_number}"

run_scenario(scenario)
