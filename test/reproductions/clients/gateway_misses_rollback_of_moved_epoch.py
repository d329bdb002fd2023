#!/usr/bin/env python3
# A gateway accepts a key in a new epoch. Whole machines and admin/ return to images from before that epoch, and the
# operator registers the day's epochs again, in another order, so the key now belongs to the other group.
# stripeCount is below the number of groups, as its default is in a mesh of over 48 groups.
# Expected (docs/rollbacks.md, "Go clients"): the running gateway holds. CONTROL=1 keeps the order.
import atexit
from harness import *


def verify_at_gateway(socket_path, certificate):
    for _ in range(8):
        output = subprocess.run(["curl", "--silent", "--unix-socket", socket_path, "--json", json.dumps({"certificate": certificate}),
                                 "http://localhost/qcmesh.v1.VerifierService/Verify"], capture_output=True, text=True).stdout
        response = json.loads(output or "{}")
        if response.get("verdict") in (ACCEPT, REFUSE) or response.get("reason") == "REASON_ROLLBACK_DETECTED":
            break
        time.sleep(0.3)
    return response


def run_test(work_directory):
    mesh, nodes, socket_path = Mesh(f"{work_directory}/mesh", 10), range(10), f"{work_directory}/gateway.sock"
    mesh.start_until_ready(nodes)
    signers = {name: create_signers(name) for name in ("eur", "usd")}
    for name in signers:
        mesh.register_committee(name, 1, signers[name])
    gateway = subprocess.Popen([QCMESH, "gateway", "--directory", mesh.directory, "--listen", f"unix:{socket_path}"], stderr=subprocess.DEVNULL)
    atexit.register(gateway.kill)
    for group in (0, 1):  # The gateway has audit state for both groups.
        if verify_at_gateway(socket_path, sign_certificate("eur", 1, mesh.find_round("eur", 1, group), "old", signers["eur"])).get("verdict") != ACCEPT:
            raise RuntimeError("setup: expected an acceptance in epoch 1")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    for name in ("nodes", "admin"):
        shutil.copytree(f"{mesh.directory}/{name}", f"{work_directory}/images/{name}")
    mesh.start_until_ready(nodes)

    def register_epochs(names):
        for name in names:
            members = [signer.id for signer in signers[name]]
            mesh.apply_registry([{"committee": {"name": name, "epoch": 2, "threshold": 7, "members": members, "stripeCount": 1}}])
        print("owners:", mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": 2, "round": 1}).get("owners"))

    register_epochs(["eur", "usd"])
    if verify_at_gateway(socket_path, sign_certificate("eur", 2, 1, "first", signers["eur"])).get("verdict") != ACCEPT:
        raise RuntimeError("setup: expected an acceptance in epoch 2")
    mesh.stop_nodes(nodes)
    for name in ("nodes", "admin"):
        shutil.rmtree(f"{mesh.directory}/{name}")
        os.rename(f"{work_directory}/images/{name}", f"{mesh.directory}/{name}")
    mesh.start_until_ready(nodes)
    register_epochs(["eur", "usd"] if os.environ.get("CONTROL") else ["usd", "eur"])
    response = verify_at_gateway(socket_path, sign_certificate("eur", 2, 1, "second", signers["eur"]))
    print(describe_response(response))
    if response.get("verdict") == ACCEPT:
        return "one running gateway accepted two digests for committee eur, epoch 2, round 1"
    if response.get("reason") != "REASON_ROLLBACK_DETECTED":
        raise RuntimeError("setup: expected an acceptance or REASON_ROLLBACK_DETECTED")


run_scenario(run_test)
