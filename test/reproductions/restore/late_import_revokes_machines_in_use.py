#!/usr/bin/env python3
"""A late `backup import` leaves the receipts of the continued mesh valid, and its gateways deciding.
Three nodes are replaced, one at a time. The machines and admin/ return to earlier images, and are restored while the backup is not at hand.
A gateway on client/ gets receipts. The operator then imports the backup. CONTROL=1 replaces no node.
"""
from late_import_support import *
sys.path.insert(0, os.path.join(os.environ["HARNESS_DIRECTORY"], "clients"))
from client_support import Gateway

NODES, ROUNDS = range(6), range(1, 13)


def run_late_import(work_directory):
    mesh, backup, signers = Mesh(f"{work_directory}/mesh", 6, 6, is_declared=False), f"{work_directory}/backup", create_signers("bank")
    mesh.start_until_ready(NODES)
    mesh.register_committee("eur", 1, signers)
    save_image(mesh, NODES)
    for node in [] if IS_CONTROL else range(3):
        mesh.stop_nodes([node])
        mesh.run_command("topology", "replace", f"node-{node}", "--host", "127.0.0.1", "--yes")
        mesh.start_until_ready([node])
    mesh.run_command("backup", "create", backup)

    revert_to_image(mesh, NODES)
    mesh.run_command("restore", "--all")
    epoch, gateway = apply_successors(mesh)["eur"], Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    for number in ROUNDS:
        with open(f"{work_directory}/receipt-{number}.json", "w") as file:
            json.dump(gateway.verify_certificate(sign_certificate("eur", epoch, number, "release", signers), include_receipt=True), file)

    def count_invalid_receipts():
        return sum(mesh.run_command("receipt", "verify", f"{work_directory}/receipt-{number}.json", "--ca", f"{mesh.directory}/client/ca.pem",
                                    must_succeed=False).returncode != 0 for number in ROUNDS)

    if count_invalid_receipts():
        raise RuntimeError("setup: a receipt is invalid before the import")
    import_backup(mesh, backup)
    certificate = sign_certificate("eur", epoch, 1, "release", signers)
    is_held = wait_until(lambda: gateway.verify_certificate(certificate).get("verdict") != ACCEPT, 8)
    if (invalid_count := count_invalid_receipts()) or is_held:
        return (f"expected valid receipts and an acceptance after the import, but {invalid_count} of {len(ROUNDS)} receipts are invalid, "
                f"and the gateway gives {describe_response(gateway.verify_certificate(certificate))[:31]}")


run_scenario(run_late_import)
