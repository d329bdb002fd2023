#!/usr/bin/env python3
# After a backup, the mesh is restored once, which seals epoch 1. One file then registers epoch 2 and prunes epoch 1, and epoch 2 accepts a release.
# data/ returns to the same backup again, and the operator runs `restore --all --dry-run` and `restore --all`.
# Expected: no lost update, and both results name epoch 2 as the committee's highest sealed epoch. CONTROL=1 omits the first restore.
from harness import *


def check_restore_result(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh"), range(5), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    time.sleep(0.5)
    mesh.create_snapshot(nodes, "backup")

    def roll_back_data():
        mesh.stop_nodes(nodes)
        mesh.restore_snapshot(nodes, "backup")
        mesh.start_nodes(nodes)
        if not wait_until(lambda: all(mesh.get_status(node).get("needsRestore") for node in nodes), 30):
            raise RuntimeError("setup: the group does not wait for a restore")
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "A", signers[:7]), ACCEPT)
    if os.environ.get("CONTROL") != "1":
        roll_back_data()
        mesh.run_command("restore", "--all")
    old_epoch = {"committee": "eur", "epoch": 1}
    mesh.apply_registry([{"committee": {"name": "eur", "epoch": 2, "threshold": 7, "members": [signer.id for signer in signers]}}, {"seal": old_epoch}, {"prune": old_epoch}])
    mesh.require_verdict(0, sign_certificate("eur", 2, 1, "A", signers[:7]), ACCEPT)
    roll_back_data()
    violations = []
    for arguments in (["--dry-run"], []):
        result = mesh.run_command("restore", "--all", "--json", *arguments, must_succeed=False)
        report = json.loads(result.stdout)
        print("restore", arguments, "exit status", result.returncode, report, result.stderr)
        if report.get("lostUpdates") or report["sealedEpochs"] != [{"committee": "eur", "epoch": "2"}]:
            violations.append(f"restore {arguments}: sealedEpochs is {report['sealedEpochs']}, with {len(report.get('lostUpdates', []))} lostUpdates")
    print(mesh.run_command("committee").stdout)
    return "; ".join(violations)


run_scenario(check_restore_result)
