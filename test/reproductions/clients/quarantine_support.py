"""A mesh of two groups whose rollback loses a quarantine that a gateway has seen."""
from clients.client_support import *

def decide(gateway, signers, epoch, round_number, text="a"):
    for _ in range(10):
        response = gateway.verify_certificate(sign_certificate("eur", epoch, round_number, text, signers[:7]))
        if response.get("reason") != "REASON_NO_MAJORITY":
            break
    print(epoch, round_number, text, describe_response(response))
    return response

def lose_quarantine(work):
    mesh, nodes, signers = Mesh(f"{work}/mesh", 10), range(10), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    rounds = [mesh.find_round("eur", 1, group) for group in (0, 1)]
    gateway = Gateway(f"{mesh.directory}/client", f"{work}/gateway.sock")
    mesh.stop_nodes(nodes, signal.SIGTERM)
    shutil.copytree(f"{mesh.directory}/nodes", f"{work}/images")
    mesh.start_until_ready(nodes)
    decide(gateway, signers, 1, rounds[1])
    if not wait_until(lambda: all(signer["status"] == "SIGNER_STATUS_QUARANTINED" for signer in decide(gateway, signers, 1, rounds[1], "b")["signers"]), 15):
        raise RuntimeError("setup: the signers are not quarantined")
    gateway.call_method("ListEvidence", {})
    mesh.stop_nodes(nodes)
    shutil.rmtree(f"{mesh.directory}/nodes"); shutil.copytree(f"{work}/images", f"{mesh.directory}/nodes")
    mesh.start_until_ready(nodes)
    if decide(gateway, signers, 1, rounds[0]).get("reason") != "REASON_ROLLBACK_DETECTED":
        raise RuntimeError("setup: the gateway has no alarm")
    return mesh, signers, gateway

def restore_groups(mesh, *arguments):
    return int(json.loads(mesh.run_command("restore", *arguments, "--json", "--yes").stdout).get("unusedEpoch", 0))

def add_group(mesh):
    first = len(mesh.endpoints)
    mesh.run_command("topology", "add", "--nodes", 5)
    mesh.load_endpoints()
    mesh.start_nodes(range(first, first + 5))
    mesh.run_command("topology", "activate")
