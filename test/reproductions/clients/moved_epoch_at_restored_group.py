#!/usr/bin/env python3
# Groups 1 and 2 had a restore before the gateway started. The gateway accepts a key of a new epoch at group 0, sees that restore in a
# verdict of group 2, and accepts another key of the epoch. Whole machines and admin/ return to images from after the restore and before
# the epoch, which is registered again, on group 1.
# Expected (docs/rollbacks.md, "Go clients"): the gateway holds, because it had seen that restore.
# CONTROL=1 gets the verdict from group 2 first. MODE=reads does too, and expects that GetRecord and ListEvidence fail after the alarm.
from clients.client_support import Gateway
from open.scenario_support import *

ALL_NODES, CHECKS_READS = range(15), os.environ.get("MODE") == "reads"


def run_test(work_directory):
    mesh, signers = start_mesh(work_directory, 15)
    mesh.run_command("restore", "--group", 1, "--group", 2, "--yes")
    require_condition(lambda: mesh.wait_until_ready(ALL_NODES), "ready nodes")
    mesh.register_committee("usd", 1, signers)
    other_round = mesh.find_round("usd", 1, 2)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    for name in ("nodes", "admin"):
        replace_tree(f"{mesh.directory}/{name}", f"{work_directory}/images/{name}")
    mesh.start_until_ready(ALL_NODES)

    def register_epoch(group):
        """Registers three epochs, in the order that places eur's on group."""
        names = ["usd", "gbp"]
        names.insert(2 - group, "eur")
        for name in names:
            mesh.apply_registry([build_epoch_line(name, 100, signers, stripeCount=1)])
        if f"node-{5 * group}" not in mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 100, "round": 1}).get("owners", []):
            raise RuntimeError(f"setup: expected eur/100 on group {group}")

    def require_acceptance(certificate):
        require_condition(lambda: gateway.verify_certificate(certificate).get("verdict") == ACCEPT, "an acceptance")

    register_epoch(0)
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")
    certificates = [sign_certificate("eur", 100, 1, "first", signers), sign_certificate("usd", 1, other_round, "first", signers)]
    for certificate in certificates[::-1] if IS_CONTROL or CHECKS_READS else certificates:
        require_acceptance(certificate)
    last_round = 1 if os.environ.get("MODE") == "idle" else 2
    if last_round == 2:
        require_acceptance(sign_certificate("eur", 100, 2, "first", signers))
    mesh.stop_nodes(ALL_NODES)
    for name in ("nodes", "admin"):
        replace_tree(f"{work_directory}/images/{name}", f"{mesh.directory}/{name}")
    mesh.start_until_ready(ALL_NODES)
    register_epoch(1)
    for _ in range(5):
        response = gateway.verify_certificate(sign_certificate("eur", 100, last_round, "second", signers))
        print(describe_response(response))
        if response.get("verdict") == ACCEPT:
            return f"one running gateway accepted two digests for eur/100/{last_round}"
    if response.get("reason") != "REASON_ROLLBACK_DETECTED":
        raise RuntimeError("setup: expected an acceptance or REASON_ROLLBACK_DETECTED")
    if CHECKS_READS:
        record = gateway.call_method("GetRecord", {"committee": "eur", "epoch": 100, "round": 1})
        print(record, gateway.call_method("ListEvidence", {}), gateway.get_health())
        if record.get("possiblyAcceptedDigests") == [] and not record["historyIncomplete"]:
            return "after its rollback alarm, the gateway reports eur/100/1, which it accepted, as an unused key"


run_scenario(run_test)
