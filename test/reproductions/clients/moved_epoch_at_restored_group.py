#!/usr/bin/env python3
# Groups 1 and 2 have had a restore. A gateway accepts keys of a new epoch at group 0, before and after a verdict of group 2.
# Whole machines and admin/ return to images from before that epoch, and the operator registers it again, in an order that would place it on group 1.
# Expected: the mesh holds, the registration fails, and the gateway accepts no second digest, also after `restore --all`.
from clients.gateway_rollback_support import *

ALL_NODES = range(15)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 15)
    mesh.run_command("restore", "--group", 1, "--group", 2, "--yes")
    require_condition(lambda: mesh.wait_until_ready(ALL_NODES), "ready nodes")
    mesh.register_committee("usd", 1, signers)
    wait_for_registry(mesh, ALL_NODES)
    other_round = mesh.find_round("usd", 1, 2)
    save_stopped_machines(mesh, ALL_NODES, "image")
    replace_tree(f"{mesh.directory}/admin", f"{work_directory}/admin")
    lines = {name: build_epoch_line(name, 100, signers, stripeCount=1) for name in ("usd", "gbp", "eur")}
    for line in lines.values():
        mesh.apply_registry([line])
    if "node-0" not in mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 100, "round": 1}).get("owners", []):
        raise RuntimeError("setup: expected eur/100 on group 0")
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    for key in (("eur", 100, 1), ("usd", 1, other_round), ("eur", 100, 2)):
        require_acceptance(gateway, sign_certificate(*key, "first", signers))

    replace_tree(f"{work_directory}/admin", f"{mesh.directory}/admin")
    restart_from_machines(mesh, ALL_NODES, "image")
    require_hold(mesh, ALL_NODES)
    if mesh.apply_registry([lines["usd"], lines["eur"]], "--timeout", "3s", must_succeed=False).returncode == 0:
        return "the rolled-back mesh registers eur/100 again"
    certificates = [sign_certificate("eur", 100, round_number, "second", signers) for round_number in (1, 2)]
    return (check_gateway_hold(mesh, ALL_NODES, gateway, certificates)
            or check_gateway_restore(mesh, gateway, certificates, signers, *list_confirmation_flags(mesh)))


run_with_both_anchor_settings(run_test)
