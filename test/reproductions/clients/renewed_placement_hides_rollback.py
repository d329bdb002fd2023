#!/usr/bin/env python3
# Group 3 had a restore before the gateway started. The gateway accepts a key of eur/100 (groups 0 and 2) at group 0, and sees that restore.
# Whole machines and admin/ return to images from before the epoch, which is registered again, on groups 1 and 2. Neither ever had a restore.
# The gateway accepts another key of the epoch at group 2, and then gets a second digest for its first key.
# Expected (docs/rollbacks.md, "Go clients"): it holds, because group 1 lacks the checkpoint of the first acceptance.
# CONTROL=1 omits the acceptance at group 2. CONTROL=2 omits the sight of the restore.
from clients.client_support import Gateway
from open.scenario_support import *

ALL_NODES, CONTROL = range(12), os.environ.get("CONTROL")


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 12, 3), create_signers("eur")
    mesh.start_until_ready(ALL_NODES)
    mesh.run_command("restore", "--group", 3, "--yes")
    require_condition(lambda: mesh.wait_until_ready(ALL_NODES), "ready nodes")
    mesh.register_committee("usd", 1, signers)
    wait_for_registry(mesh, ALL_NODES)
    restored_round = mesh.find_round("usd", 1, 3)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    for name in ("nodes", "admin"):
        replace_tree(f"{mesh.directory}/{name}", f"{work_directory}/images/{name}")
    mesh.start_until_ready(ALL_NODES)

    def register_epoch(earlier_stripe_counts, expected_groups):
        """Other epochs come first, so that rounds 3 and 1 of eur/100 get expected_groups."""
        for index, count in enumerate(earlier_stripe_counts):
            mesh.apply_registry([build_epoch_line(f"other-{index}", 100, signers, stripeCount=count)])
        mesh.apply_registry([build_epoch_line("eur", 100, signers, stripeCount=2)])
        wait_for_registry(mesh, ALL_NODES)
        for round_number, group in zip((3, 1), expected_groups):
            if f"node-{3 * group}" not in mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 100, "round": round_number}).get("owners", []):
                raise RuntimeError(f"setup: expected eur/100/{round_number} on group {group}")

    def require_acceptance(certificate):
        require_condition(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, "an acceptance")

    register_epoch([2], (0, 2))
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    require_acceptance(sign_certificate("eur", 100, 3, "first", signers))
    if CONTROL != "2":
        require_acceptance(sign_certificate("usd", 1, restored_round, "first", signers))
    mesh.stop_nodes(ALL_NODES)
    for name in ("nodes", "admin"):
        replace_tree(f"{work_directory}/images/{name}", f"{mesh.directory}/{name}")
    mesh.start_until_ready(ALL_NODES)
    register_epoch([3, 3], (1, 2))
    if CONTROL != "1":
        require_acceptance(sign_certificate("eur", 100, 1, "first", signers))
    for _ in range(5):
        response = gateway.verify_certificate(sign_certificate("eur", 100, 3, "second", signers))
        print(describe_response(response))
        if response.get("verdict") == ACCEPT:
            return "one running gateway accepted two digests for eur/100/3, the second at a group that never had a restore"
    if response.get("reason") != "REASON_ROLLBACK_DETECTED":
        raise RuntimeError("setup: expected an acceptance or REASON_ROLLBACK_DETECTED")


run_scenario(run_test)
