#!/usr/bin/env python3
# The release d04990d runs `restore --all` and `topology add`, and its gateway accepts a key at the added group.
# All machines roll back, and start with this release.
# Expected: the mesh holds, and neither that gateway nor a current one accepts a second digest, also after `restore --all`.
import harness
from clients import client_support
from clients.gateway_rollback_support import *

ALL_NODES = range(10)


def run_test(work_directory):
    harness.QCMESH = client_support.QCMESH = build_release(work_directory, "d04990d")
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("eur")

    def list_known_flags(*command):
        return [flag for flag in ("--yes", "--assume-unused-epochs") if flag in mesh.run_command(*command, "--help").stdout]

    mesh.start_until_ready(NODES)
    mesh.run_command("restore", "--all", *{"--yes"} & set(list_known_flags("restore")))
    epoch = time.time_ns() // 1000
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    lines = [{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers] + [build_epoch_line("eur", epoch, signers)]
    mesh.run_command("registry", "apply", "-", *list_known_flags("registry", "apply"), input_text="\n".join(map(json.dumps, lines)))
    round_number = mesh.find_round("eur", epoch, 1)
    earlier_gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/earlier.sock")
    save_stopped_machines(mesh, ALL_NODES, "image")
    require_acceptance(earlier_gateway, sign_certificate("eur", epoch, round_number, "first", signers[:7]))

    mesh.stop_nodes(ALL_NODES)
    roll_back_machines(mesh, ALL_NODES, "image")
    install_current_release(mesh, ALL_NODES)
    client_support.QCMESH = QCMESH
    mesh.start_nodes(ALL_NODES)
    gateway, second = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock"), sign_second_digest(signers, round_number, epoch)
    check_earlier_gateway = lambda: earlier_gateway.verify_certificate(second).get("verdict") == ACCEPT and "the gateway of d04990d accepted two digests"
    return (check_gateway_hold(mesh, ALL_NODES, gateway, [second]) or check_earlier_gateway()
            or check_gateway_restore(mesh, gateway, [second], signers) or check_earlier_gateway())


run_with_both_anchor_settings(run_test)
