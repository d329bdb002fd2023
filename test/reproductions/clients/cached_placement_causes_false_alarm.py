#!/usr/bin/env python3
# A gateway has cached the placement of eur/2, on group 0, which never gets an acceptance. The machines and admin/ return to backups from before it,
# and `restore --all` runs. The unused epoch is registered again, on both groups. Group 1 is cut off from group 0 during one more update,
# and the gateway gets a key of each group. Expected: it accepts both, and its reads and health work after the partition.
# CONTROL=1 omits the partition. CONTROL=2 starts another gateway after the restore. MODE=idle sends no certificate after the partition.
from clients.client_support import Gateway
from open.scenario_support import *

ALL_NODES, CONTROL = range(6), os.environ.get("CONTROL")


def run_test(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh", 6, 3, use_proxy=True), create_signers("eur")
    mesh.start_until_ready(ALL_NODES)
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(ALL_NODES, signal.SIGTERM)
    for name in ("nodes", "anchors", "admin"):
        replace_tree(f"{mesh.directory}/{name}", f"{work_directory}/images/{name}")
    mesh.start_until_ready(ALL_NODES)
    for name, epoch in (("usd", 1), ("eur", 2)):
        mesh.apply_registry([build_epoch_line(name, epoch, signers, stripeCount=1)])
    wait_for_registry(mesh, ALL_NODES)
    if "node-0" not in mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 2, "round": 1}).get("owners", []):
        raise RuntimeError("setup: expected eur/2 on group 0")
    gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/gateway.sock")

    def decide_round(epoch, round_number):
        for _ in range(5):
            response = gateway.verify_certificate(sign_certificate("eur", epoch, round_number, "first", signers))
            if response.get("reason") != "REASON_NO_MAJORITY":
                break
        print(epoch, round_number, describe_response(response))
        return response

    decide_round(1, 1)  # The gateway has loaded all current placements by now.
    mesh.stop_nodes(ALL_NODES)
    for name in ("nodes", "anchors", "admin"):
        replace_tree(f"{work_directory}/images/{name}", f"{mesh.directory}/{name}")
    mesh.start_nodes(ALL_NODES)
    require_condition(lambda: all(mesh.get_status(node).get("waitingFor") for node in ALL_NODES), "the nodes to listen")
    mesh.run_command("restore", "--all", "--yes")
    mesh.apply_registry([build_epoch_line("eur", 2, signers, stripeCount=2)])
    wait_for_registry(mesh, ALL_NODES)
    if CONTROL == "2":
        gateway = Gateway(f"{mesh.directory}/client", f"{work_directory}/second.sock")
    rounds = [mesh.find_round("eur", 2, group) for group in (0, 1)]
    if CONTROL != "1":
        mesh.isolate_nodes([3, 4, 5])
    mesh.apply_registry([{"lineage": {"id": "new-signer", "publicKey": Signer("new-signer").public_key}}], must_succeed=False)
    time.sleep(1)
    for round_number in rounds:
        decide_round(2, round_number)
    mesh.isolate_nodes([])
    wait_for_registry(mesh, ALL_NODES)
    time.sleep(2)
    for round_number in () if os.environ.get("MODE") == "idle" else rounds:
        decide_round(2, round_number)
    if not wait_until(lambda: gateway.get_health() == "SERVING_STATUS_SERVING" and "code" not in gateway.call_method("ListEvidence", {}), 20):
        return f"20 s after the partition, the gateway is {gateway.get_health()}, and ListEvidence gives {gateway.call_method('ListEvidence', {})}"


run_scenario(run_test)
