#!/usr/bin/env python3
# A gateway sees a quarantine at group 1, and all machines roll back. After `restore --all`, group 1 is retired before the gateway has another verdict from it.
# Expected (docs/api.md): ListEvidence works within 10 s of the retirement. CONTROL=1 gets one verdict from group 1 before it.
from clients.gateway_rollback_support import *

ALL_NODES = range(10)


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 10)
    rounds = [mesh.find_round("eur", 1, group) for group in (0, 1)]
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    can_list_evidence = lambda: "code" not in gateway.call_method("ListEvidence", {})
    save_stopped_machines(mesh, ALL_NODES, "image")
    first, second = (sign_certificate("eur", 1, rounds[1], text, signers[:7]) for text in ("first", "second"))
    require_acceptance(gateway, first)
    require_condition(lambda: str(gateway.verify_certificate(second)).count("SIGNER_STATUS_QUARANTINED") == 7, "the quarantine")
    require_condition(can_list_evidence, "ListEvidence")
    restart_from_machines(mesh, ALL_NODES, "image")
    if violation := check_gateway_hold(mesh, ALL_NODES, gateway, [sign_certificate("eur", 1, rounds[0], "first", signers[:7])]):
        return violation
    mesh.run_command("restore", "--all", "--yes")
    if not wait_until(can_list_evidence, 10):
        return "ListEvidence fails for 10 s after the restore"
    if IS_CONTROL:
        gateway.verify_certificate(first)
    mesh.run_command("topology", "drain", 1)
    mesh.apply_registry([{"prune": {"committee": "eur", "epoch": 1}}])
    mesh.run_command("topology", "retire", 1)
    mesh.stop_nodes(range(5, 10))
    start_time = time.monotonic()
    if not wait_until(can_list_evidence, 10) or time.monotonic() - start_time > 10:
        return f"ListEvidence fails for 10 s after the retirement: {gateway.call_method('ListEvidence', {})}"


run_with_both_anchor_settings(run_test)
