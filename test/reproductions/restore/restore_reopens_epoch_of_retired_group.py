#!/usr/bin/env python3
# After a backup, group 1 loses its disks and is restored, which seals its epoch. The operator drains it, lets retention prune the epoch, and retires it.
# Every data/ then returns to the backup, and the operator runs `restore --all`.
# Expected: restore exits 0, and the epoch stays sealed and pruned. CONTROL=1 omits the restore of group 1, so that retention seals the epoch.
from harness import *


def check_retired_epoch(work_directory):
    mesh, signers, nodes = Mesh(f"{work_directory}/mesh", 10), create_signers("eur"), range(10)
    mesh.start_until_ready(nodes)
    mesh.register_committee("usd", 1, create_signers("usd"))
    mesh.apply_registry([{"lineage": {"id": signer.id, "publicKey": signer.public_key}} for signer in signers])

    def register_epoch(number, **options):
        return mesh.apply_registry([{"committee": {"name": "eur", "epoch": number, "threshold": 7, "stripeCount": 1, "members": [signer.id for signer in signers]}}], **options)
    for epoch in range(1, 12):
        register_epoch(epoch)
        if "node-5" in mesh.call_method(5, "GetRecord", {"committee": "eur", "epoch": epoch, "round": 1}).get("owners", []):
            break
    time.sleep(0.5)
    mesh.create_snapshot(nodes, "backup")
    first = sign_certificate("eur", epoch, 1, "A", signers[:7])
    mesh.require_verdict(5, first, ACCEPT)
    if os.environ.get("CONTROL") != "1":
        mesh.stop_nodes(range(5, 8))
        for node in range(5, 8):
            mesh.replace_data(node, None)
        mesh.stop_nodes(range(8, 10))
        mesh.start_nodes(range(5, 10))
        if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(5, 10)), 30):
            raise RuntimeError("setup: group 1 does not wait for a restore")
        mesh.run_command("restore")
    mesh.run_command("topology", "drain", 1, "--yes")
    register_epoch(20)
    mesh.register_committee("usd", 2, create_signers("usd-2"))
    mesh.run_command("registry", "prune", "--older-than", 0)
    mesh.run_command("topology", "retire", 1)
    mesh.stop_nodes(range(5, 10))
    print("before the rollback:", describe_response(mesh.require_verdict(0, first, REFUSE)))

    mesh.stop_nodes(range(5))
    mesh.restore_snapshot(range(5), "backup")
    mesh.start_nodes(range(5))
    if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in range(5)), 30):
        raise RuntimeError("setup: group 0 does not wait for a restore")
    for _ in range(2):
        result = mesh.run_command("restore", "--all", must_succeed=False)
        print("restore: exit status", result.returncode, result.stdout, result.stderr[-700:])
    print(mesh.run_command("committee").stdout)
    second = sign_certificate("eur", epoch, 1, "B", signers[4:])
    response = mesh.decide_certificate(0, second)
    print("second digest at node-0:", describe_response(response))
    command = mesh.run_command("verify", "-", input_text=json.dumps(second), must_succeed=False)
    print("second digest through the Go client:", command.returncode, command.stdout[:100], command.stderr[:200])
    print("record:", mesh.call_method(0, "GetRecord", {"committee": "eur", "epoch": epoch, "round": 1}))
    print("new epoch:", register_epoch(30, must_succeed=False).returncode)
    if response.get("verdict") == ACCEPT or command.returncode == 0:
        return "two digests were accepted for one key"
    if result.returncode != 0 or response.get("reason") != "REASON_SEALED":
        return f"restore exited with status {result.returncode}, and the key gets {describe_response(response)}; expected 0 and REASON_SEALED"


run_scenario(check_retired_epoch)
