#!/usr/bin/env python3
# `restore --all` times out before its seals, because group 2 is partitioned. A node of that group then starts on its newer data/, and the partition heals.
# Expected: a rerun completes the restore, with no split view. CONTROL=1 restarts that node on its restored data/.
# With MODE=active, the partition begins after group 2 has recovered.
from rollback_support import *

GROUP_NODES, IS_GROUP_ACTIVE = range(10, 15), os.environ.get("MODE") == "active"


def scenario(work_directory):
    mesh, nodes, signers = Mesh(f"{work_directory}/mesh", 15, use_proxy=True), range(15), create_signers("eur")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 1, signers)
    certificate = sign_certificate("eur", 1, mesh.find_round("eur", 1, 2, 10), "first", signers[:7])
    mesh.require_verdict(10, certificate, ACCEPT)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    save_machines(mesh, nodes, "backup")
    mesh.start_until_ready(nodes)
    mesh.register_committee("eur", 2, signers)
    mesh.apply_registry([{"seal": {"committee": "eur", "epoch": 1, "throughRound": 5}}])
    time.sleep(1)
    mesh.stop_nodes(nodes, signal.SIGTERM)
    mesh.create_snapshot([14], "newer")
    roll_back_machines(mesh, nodes, "backup")
    start_after_rollback(mesh, nodes)

    with subprocess.Popen([QCMESH, "restore", "--all", "--timeout", "4s", "--directory", mesh.directory], text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as restore:
        for line in restore.stdout:
            if line.startswith("Replaying" if IS_GROUP_ACTIVE else "Recovering"):
                restore.send_signal(signal.SIGSTOP)
                time.sleep(3 if IS_GROUP_ACTIVE else 0)
                mesh.isolate_nodes(GROUP_NODES)
                restore.send_signal(signal.SIGCONT)
    if restore.returncode == 0:
        raise RuntimeError("the first restore was not interrupted")
    mesh.stop_nodes([14], signal.SIGTERM)
    if not IS_CONTROL:
        mesh.restore_snapshot([14], "newer")
    mesh.start_nodes([14])
    time.sleep(3)
    mesh.isolate_nodes([])
    time.sleep(6)
    result = mesh.run_command("restore", "--all", "--timeout", "15s", must_succeed=False)
    response, set_aside = mesh.decide_certificate(10, certificate), list_set_aside_nodes(mesh, range(14))
    print(f"rerun exits {result.returncode}: {result.stderr}set aside: {set_aside}; acceptance that is in the backup: {describe_response(response)}")
    if result.returncode != 0:
        return f"the rerun fails: {result.stderr.splitlines()[-1]}"
    if not response.get("possiblyAcceptedDigests"):
        return f"nodes {set_aside} set their restored stores aside, and an acceptance that was on all five backups is no longer listed"


run_with_both_anchor_settings(scenario)
