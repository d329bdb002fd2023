#!/usr/bin/env python3
"""A gateway sees signers as quarantined. All machines roll back, and `restore --all` continues without the proofs.
The gateway accepts those signers again, as documented. `topology add` then adds a group, whose votes have restore ID 0.
Expected: the gateway accepts at the new group too, like every other client. CONTROL=1 shows the gateway no quarantine."""
from clients.client_support import *

def scenario(work):
    mesh, nodes, signers = Mesh(f"{work}/mesh"), range(5), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    gateway = Gateway(f"{mesh.directory}/client", f"{work}/gateway.sock")

    def decide(epoch, round_number, text, caller=gateway):
        for _ in range(10):
            response = caller.verify_certificate(sign_certificate("eur", epoch, round_number, text, signers[:7]))
            if response.get("reason") != "REASON_NO_MAJORITY":
                break
        print(epoch, round_number, text, describe_response(response))
        return response

    decide(1, 1, "a")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work}/images")
    mesh.start_until_ready(nodes)
    decide(1, 2, "a")
    if not IS_CONTROL and not wait_until(lambda: all(signer["status"] == "SIGNER_STATUS_QUARANTINED" for signer in decide(1, 2, "b")["signers"]), 15):
        raise RuntimeError("setup: the signers are not quarantined")
    mesh.stop_nodes(nodes)
    shutil.rmtree(f"{mesh.directory}/nodes"); shutil.copytree(f"{work}/images", f"{mesh.directory}/nodes")
    mesh.start_nodes(nodes)
    time.sleep(3)
    epoch = int(json.loads(mesh.run_command("restore", "--all", "--json", "--yes").stdout)["unusedEpoch"])
    mesh.register_committee("eur", epoch, signers)
    if decide(epoch, 1, "a").get("verdict") != ACCEPT:
        raise RuntimeError("setup: the gateway does not accept after the restore")
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(5, 10))
    mesh.run_command("topology", "activate")
    mesh.register_committee("eur", epoch + 1, signers)
    old_round, new_round = (mesh.find_round("eur", epoch + 1, group) for group in (0, 1))
    decide(epoch + 1, old_round, "a")
    if decide(epoch + 1, new_round, "a", Gateway(f"{mesh.directory}/client", f"{work}/second.sock")).get("verdict") != ACCEPT:
        raise RuntimeError("setup: a new gateway does not accept at group 1")
    if not wait_until(lambda: decide(epoch + 1, new_round, "a").get("verdict") == ACCEPT, 15):
        return f"the gateway holds for 15 s at a group that was added after the restore and never rolled back; its health is {gateway.get_health()}"

run_scenario(scenario)
