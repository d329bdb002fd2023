#!/usr/bin/env python3
# A backup of a group is test-booted in isolation, with no client and no restore. The real group restarts twice and accepts a release.
# One node then loses data/ and starts from that backup. Expected: it refills, and the four intact nodes keep deciding.
# CONTROL=1 omits the test boot.
from harness import *


def start_from_tested_backup(work_directory):
    mesh, signers = Mesh(f"{work_directory}/mesh"), create_signers("bank")
    mesh.start_until_ready(range(5))
    mesh.register_committee("eur", 1, signers)
    mesh.stop_nodes(range(5), signal.SIGTERM)
    real_directory, backup_directory = mesh.directory, f"{work_directory}/backup"
    shutil.copytree(real_directory, backup_directory)
    if not os.environ.get("CONTROL"):
        mesh.directory = backup_directory  # The real nodes are stopped, so the copy is isolated from them.
        mesh.start_with_resume(range(5))
        time.sleep(3)
        mesh.stop_nodes(range(5), signal.SIGTERM)
        mesh.directory = real_directory
    for _ in range(2):
        mesh.stop_nodes(range(5), signal.SIGTERM)
        mesh.start_until_ready(range(5))
    mesh.require_verdict(0, sign_certificate("eur", 1, 1, "pay A", signers[:7]), ACCEPT)
    time.sleep(3)

    mesh.stop_nodes([4])
    mesh.replace_data(4, f"{backup_directory}/nodes/node-4/data")
    mesh.start_nodes([4])
    wait_until(lambda: mesh.get_status(0).get("needsRestore"), 8)
    # Removing the backup again and restarting the group must end any hold.
    time.sleep(1)
    mesh.stop_nodes(range(5), signal.SIGTERM)
    mesh.replace_data(4, None)
    mesh.start_nodes(range(5))
    response = mesh.decide_certificate(0, sign_certificate("eur", 1, 2, "pay B", signers[:7]), 8)
    statuses = [mesh.get_status(node) for node in range(4)]
    print(describe_response(response), "knownStale:", [status.get("knownStale") for status in statuses], statuses[0].get("waitingFor"))
    if any(status.get("needsRestore") for status in statuses):
        return "one node's backup marked four intact disks as stale, and the group holds until a restore"
    if response.get("verdict") != ACCEPT:
        raise RuntimeError("setup: the group does not decide")


run_scenario(start_from_tested_backup)
